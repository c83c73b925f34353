"""A stale directory replaces a colleague's edit with no conflict copy if the old one is renamed away and deleted afterwards.

Trigger: Ana copies `job`, Ben appends a line, and Ana runs `mv job old; mv new job; rm -r old` with her stale copy.
Expected: a file has Ben's line. With --control she runs `rm -r job; mv new job`.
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
    run_script(ben, "mkdir job; echo one two > job/plan")
    run_script(ana, "cp -r job ~/job")
    run_script(ben, "echo ben >> job/plan")
    replacement = "rm -r job; mv new job" if IS_CONTROL else "mv job old; mv new job; rm -r old"
    run_script(ana, f"echo ana >> ~/job/plan; cp -r ~/job new; {replacement}", check=False)
    result = run_script(ben, "grep -r ben .", check=False)
    return result.returncode == 0, f"files with Ben's line: {result.stdout!r}"


run_case(check_case)
