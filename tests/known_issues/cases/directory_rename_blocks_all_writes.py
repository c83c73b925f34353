"""A call that waits for one file's lease must not block writes to unrelated files.

Trigger: a program removes `plan` and creates it again while Ben holds its lease, so it waits for up to 20 s. Meanwhile
Ana renames an unrelated directory. Expected: the creation of a third file takes under 5 s. The control omits the rename.
"""

import os
import time

from cli_harness import IS_CONTROL, run_case
from client_support import start_mount


def check_case(drive):
    ana = drive.ana
    ana_mount, ben_mount = start_mount(ana), start_mount(drive.ben)
    for path in ("a/plan", "b/job/day", "c/day"):
        ana.save_file(path, "old\n")
    ana.start_program("perl", "-e", 'unlink "drive/a/plan"; sleep 2; open F, ">", "drive/a/plan"')
    time.sleep(1)
    descriptor = os.open(ben_mount / "a/plan", os.O_WRONLY | os.O_CREAT)
    time.sleep(2)
    if not IS_CONTROL:
        ana.start_program("mv", "drive/b/job", "drive/b/done")
    time.sleep(0.5)
    start_time = time.monotonic()
    (ana_mount / "c/new").write_text("new\n")
    duration = time.monotonic() - start_time
    os.close(descriptor)
    return duration < 5, f"the creation of an unrelated file took {duration:.1f} s"


run_case(check_case)
