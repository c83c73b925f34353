"""Users who take turns to rotate a log get a conflict copy of `log.1` if the log has had more than 64 appends.

Trigger: each turn runs `cat log; mv log log.1`, and then appends 70 lines to a new log.
Expected: no error, and no conflict copy of log.1. With --control a turn appends 5 lines.
"""

import time

from cli_harness import IS_CONTROL, run_case
from client_support import start_mount


def run_script(user, script, check=True):
    user.run_cli("ls", "-r", "--consistency", "latest")
    time.sleep(1.2)
    return user.run_program("bash", "-ec", f"cd drive; {script}", check=check)


def check_case(drive):
    ana, ben = drive.ana, drive.ben
    start_mount(ana)
    start_mount(ben)
    run_script(ana, "echo first > log; mv log log.1; echo 0 > log")
    errors = []
    for user in (ben, ana, ben):
        appends = f"for n in $(seq {5 if IS_CONTROL else 70}); do echo {user.name} $n >> log; done"
        errors += run_script(user, f"cat log; mv log log.1; {appends}", check=False).stderr.splitlines()
    copies = [name for name in ben.list_names() if "(version" in name and name.endswith(".1")]
    return not copies and not errors, f"conflict copies: {copies}; errors: {errors}"


run_case(check_case)
