"""A reader on the writer's own mount sees unsaved, partial writes.

Trigger: a program overwrites the first half of a file and keeps it open, and `cat` reads the file on the same mount.
Expected: `cat` prints the saved version. With --control it reads on a colleague's mount.
"""

import sys

from cli_harness import IS_CONTROL, run_case, wait_until


def check_case(drive):
    ana = drive.ana
    ana.save_file("plan.txt", "AAAAAAAA")
    writer_mount = ana.start_mount()
    reader_mount = drive.ben.start_mount() if IS_CONTROL else writer_mount
    source = "import time; file = open('drive/plan.txt', 'r+b', 0); file.write(b'BBBB'); open('written', 'w'); time.sleep(60)"
    ana.start_program(sys.executable, "-c", source)
    wait_until((ana.home / "written").exists, "the first half is written")
    content = ana.run_program("cat", reader_mount / "plan.txt", check=True).stdout
    saved_content = ana.read_file("plan.txt")
    return content == saved_content, f"the reader got {content!r}; the saved version is {saved_content!r}"


run_case(check_case)
