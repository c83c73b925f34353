"""`mknod` of a regular file works on the mount, since `tar --xattrs -x` needs it for a file with an extended attribute.

Trigger: `mknod` with `S_IFREG`, as GNU tar calls it for such a file.
Expected: the file is created, can then be written, and reaches a colleague. With --control it is created by `open`.
"""

import os
import stat

from cli_harness import IS_CONTROL, Drive, run_case
from client_support import get_error_name


def check_creation(drive: Drive) -> tuple[bool, str]:
    path = drive.ana.start_mount() / "plan.txt"
    error_name = get_error_name(path.touch) if IS_CONTROL else get_error_name(os.mknod, path, stat.S_IFREG | 0o644)
    if error_name:
        return False, f"the error is {error_name}"
    colleague_path = drive.ben.start_mount() / path.name
    empty_content = colleague_path.read_bytes()
    path.write_bytes(b"plan")
    error_names = [get_error_name(os.mknod, path, stat.S_IFREG | 0o644), get_error_name(os.mkfifo, path.with_name("fifo"))]
    outcome = (empty_content, colleague_path.read_bytes(), error_names)
    return outcome == (b"", b"plan", ["EEXIST", "EPERM"]), f"the contents and errors are {outcome}"


run_case(check_creation, timeout_seconds=280)
