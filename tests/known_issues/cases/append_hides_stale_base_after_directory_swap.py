"""After a colleague has replaced a directory, an append or `chmod` must not let a stale editor overwrite their file.

Trigger: an editor reads `job/notes`. Ben renames `job` and saves a new `job/notes`. Another program of Ana appends to
that file, or with --chmod changes its mode. The editor then saves. Expected: `ESTALE` or a conflict copy.
The control omits the append.
"""

import sys
import time

from cli_harness import IS_CONTROL, run_case
from client_support import get_error_name, start_mount


def check_case(drive):
    ana, ben = drive.ana, drive.ben
    path = start_mount(ana) / "job/notes"
    ben.save_file("job/notes", "old\n")
    old_content = path.read_text()
    ben.run_cli("mv", "job", "archive", check=True)
    ben.save_file("job/notes", "ben\n")
    time.sleep(2.5)
    if not IS_CONTROL:
        ana.run_program(
            "sh", "-c", f"chmod 600 {path}" if "--chmod" in sys.argv else f"echo line >> {path}", check=True
        )
    error_name = get_error_name(path.write_text, old_content + "edit\n")
    names = ben.list_names("job")
    return error_name == "ESTALE" or len(
        names
    ) > 1, f"the save returned {error_name}; the drive has {ben.read_file('job/notes')!r} and {names}"


run_case(check_case)
