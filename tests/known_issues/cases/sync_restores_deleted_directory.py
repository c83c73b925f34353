"""Ana deletes a directory, while put -r by ben changes only its modification time. Expected: it is deleted.
In the control, the time does not change.
"""

import os

from cli_harness import IS_CONTROL, run_case
from client_support import run_sync_pass


def check_case(drive):
    ana, ben = drive.ana, drive.ben
    ben.run_program("sh", "-c", "mkdir -p source/old; echo 1 > source/old/a; echo 2 > source/b", check=True)
    ben.run_cli("put", "-r", "source", "north", check=True)
    run_sync_pass(ana).check_returncode()
    ana.run_program("rm", "-r", "north/old", check=True)
    if not IS_CONTROL:
        os.utime(ben.home / "source/old")
    ben.run_cli("put", "-r", "source", "north", check=True)
    exit_codes = [run_sync_pass(ana).returncode for _ in range(2)]
    names = ben.list_names("north")
    return names == [
        "b"
    ], f"sync exited with {exit_codes}; drive {names}; local {sorted(os.listdir(ana.home / 'north'))}"


run_case(check_case)
