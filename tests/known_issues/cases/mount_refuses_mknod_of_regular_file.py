"""`mknod` of a regular file fails on the mount, so `tar --xattrs -x` extracts no file that has an extended attribute.

Trigger: `mknod` with `S_IFREG`, as GNU tar calls it for such a file.
Expected: the file is created. With --control it is created by `open`.
"""

import os
import stat

from cli_harness import IS_CONTROL, Drive, run_case
from client_support import get_error_name


def check_creation(drive: Drive) -> tuple[bool, str]:
    path = drive.ana.start_mount() / "plan.txt"
    error_name = get_error_name(path.touch) if IS_CONTROL else get_error_name(os.mknod, path, stat.S_IFREG | 0o644)
    return error_name is None, f"the error is {error_name}"


run_case(check_creation, timeout_seconds=280)
