"""Users who take turns to rotate a log through two generations get conflict copies.

Trigger: each turn runs `cat log; mv log.1 log.2; mv log log.1; echo N > log`.
Expected: only log, log.1 and log.2, and no error. With --control a turn omits the rename to log.2.
"""

import time

from cli_harness import IS_CONTROL, run_case


def check_case(drive):
    ana, ben = drive.ana, drive.ben
    ana.start_mount()
    ben.start_mount()
    ana.run_program("bash", "-ec", "cd drive; echo first > log; mv log log.1; echo 0 > log", check=True)
    errors = []
    for number, user in enumerate([ben, ana] * 3, 1):
        user.list_names()
        time.sleep(1.2)
        older_rotation = "" if IS_CONTROL else "mv log.1 log.2;"
        script = f"cd drive; cat log; {older_rotation} mv log log.1; echo {number} > log"
        result = user.run_program("bash", "-c", script)
        errors += result.stderr.splitlines()
    copies = [name for name in ben.list_names() if "(version" in name]
    return not copies and not errors, f"conflict copies: {copies}; errors: {errors}"


run_case(check_case)
