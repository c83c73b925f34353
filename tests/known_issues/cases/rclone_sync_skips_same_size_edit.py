"""`rclone sync` to the remote of docs/webdav.md skips an edit that keeps the file's size and its time to the second.

Trigger: a file is uploaded, and one digit changes with a modification time 0.5 s later, in the same second.
Expected: after another sync the drive has the edit, or rclone exits with an error. With --control the time is 2 s later.
"""

import os
import time

from cli_harness import IS_CONTROL, require_programs, run_case

EDITED_CONTENT = "BM1,102.47\n"


def check_case(drive):
    require_programs("rclone")
    ana, path, first_time = drive.ana, drive.ana.home / "survey/levels.csv", int(time.time()) - 10
    ana.configure_rclone()
    path.parent.mkdir()
    path.write_text("BM1,102.41\n")
    os.utime(path, (first_time, first_time))
    ana.run_program("rclone", "sync", path.parent, "drive:survey", check=True)
    path.write_text(EDITED_CONTENT)
    os.utime(path, (first_time, first_time + (2 if IS_CONTROL else 0.5)))
    exit_code = ana.run_program("rclone", "sync", path.parent, "drive:survey").returncode
    content = drive.ben.read_file("survey/levels.csv")
    return (
        exit_code != 0 or content == EDITED_CONTENT,
        f"exit code {exit_code}; local {EDITED_CONTENT!r}, drive {content!r}",
    )


run_case(check_case)
