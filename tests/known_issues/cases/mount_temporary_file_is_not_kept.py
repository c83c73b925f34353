"""A refused program's temporary file is not kept as an unsaved edit if it has an ordinary name.

Trigger: a program reads `notes.txt`, Ben saves it, and the program writes `out.txt`, is refused to delete `notes.txt`,
and deletes `out.txt`. Expected: `meshdrive unsaved` lists the edit. With --control the name is `notes.tmp`.
"""

import subprocess
import sys

from cli_harness import IS_CONTROL, run_case, wait_until

PROGRAM_SOURCE = """
import os, sys
os.chdir("drive")
print(open("notes.txt").read(), flush=True)
input()
open(sys.argv[1], "w").write("ana")
try:
    os.unlink("notes.txt")
finally:
    os.unlink(sys.argv[1])
"""


def check_case(drive):
    ana, name = drive.ana, "notes.tmp" if IS_CONTROL else "out.txt"
    ana.save_file("notes.txt", "old")
    mount_point = ana.start_mount()
    program = ana.start_program(
        sys.executable, "-c", PROGRAM_SOURCE, name, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    )
    program.stdout.readline()
    drive.ben.run_cli("put", "--force", "-", "notes.txt", input="ben", check=True)
    wait_until(lambda: (mount_point / "notes.txt").read_text() == "ben", "Ana's mount shows Ben's version")
    program.communicate("\n")
    edits = ana.run_cli("unsaved", "--json", check=True).stdout
    return "notes.txt" in edits, f"unsaved edits: {edits!r}"


run_case(check_case)
