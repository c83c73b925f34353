"""A save by rename on the mount leaves a needless conflict copy of the temporary file that a colleague has used.

Trigger: two users take turns. Each reads `f`, writes new bytes to `f.new`, and renames that to `f`.
Expected: no error and no conflict copy.
"""

import time

from cli_harness import run_case

TURN_COUNT = 6
SCRIPT = "cd drive/job; cat f > /dev/null || :; head -c 4000 /dev/urandom > f.new; mv f.new f"


def check_case(drive):
    users = [drive.ana, drive.ben]
    for user in users:
        user.start_mount()
    drive.ana.run_cli("mkdir", "job", check=True)
    for turn in range(TURN_COUNT):
        time.sleep(2.5)
        for _ in range(2):
            if users[turn % 2].run_program("bash", "-ec", SCRIPT).returncode != 0:
                raise RuntimeError(f"a save in turn {turn} has failed")
    copies = drive.ana.run_cli("conflicts", "--consistency", "latest", "job", check=True).stdout.splitlines()
    return not copies, f"conflict copies: {copies}"


run_case(check_case)
