"""A shapefile's edit is refused by its own lease after the user renames its directory on the mount.

Trigger: a program has all parts open for writing while Ana renames their directory, and then changes one.
Expected: the edit is saved. With --control she renames another directory.
"""

import subprocess
import sys

from cli_harness import IS_CONTROL, run_case

PROGRAM_SOURCE = """
parts = [open(f"drive/job/sites.{extension}", "r+b", buffering=0) for extension in ("shp", "shx", "dbf")]
print(flush=True)
input()
parts[2].write(b"2")
for part in parts:
    part.close()
"""


def check_case(drive):
    ana = drive.ana
    for path in ("job/sites.shp", "job/sites.shx", "job/sites.dbf", "other/notes"):
        ana.save_file(path, "1")
    mount_point = ana.start_mount()
    program = ana.start_program(
        sys.executable, "-c", PROGRAM_SOURCE, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    )
    program.stdout.readline()
    (mount_point / ("other" if IS_CONTROL else "job")).rename(mount_point / "done")
    program.communicate("\n")
    content = drive.ben.read_file("job/sites.dbf" if IS_CONTROL else "done/sites.dbf")
    return content == "2", f"the program exited with {program.returncode}; the drive has {content!r}"


run_case(check_case)
