"""Opening a shapefile for writing fails at the instant of a colleague's rename of its directory.

Trigger: a program in that directory opens the parts again and again, while Ben renames it 40 times.
Expected: no `open` fails. With --control Ben renames another directory.
"""

import subprocess
import sys
import time

from cli_harness import IS_CONTROL, run_case

PROGRAM_SOURCE = """
import os, sys
os.chdir("drive/job-0")
print(flush=True)
while not os.path.exists(sys.argv[1]):
    with open("sites.shp", "r+b"), open("sites.shx", "r+b"), open("sites.dbf", "r+b"):
        pass
"""


def check_case(drive):
    ana, prefix = drive.ana, "other" if IS_CONTROL else "job"
    for path in ("job-0/sites.shp", "job-0/sites.shx", "job-0/sites.dbf", "other-0/notes"):
        ana.save_file(path, "1")
    ana.start_mount()
    stop_path = ana.home / "stop"
    program = ana.start_program(sys.executable, "-c", PROGRAM_SOURCE, stop_path, stdout=subprocess.PIPE)
    program.stdout.readline()
    for index in range(40):
        time.sleep(0.2)
        drive.ben.run_cli("mv", f"{prefix}-{index}", f"{prefix}-{index + 1}", check=True)
    stop_path.touch()
    return program.wait() == 0, f"the program exited with {program.returncode}"


run_case(check_case)
