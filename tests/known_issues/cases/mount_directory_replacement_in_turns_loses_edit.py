"""A stale directory replaces a colleague's edit with no conflict copy if the colleague has replaced the directory too.

Trigger: Ana copies `job`. Ben edits a copy and runs `rm -r job; mv new job`. Ana does the same with her stale copy.
Expected: a file has Ben's line. With --control Ben edits the file in place.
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
    replacement = "cp -r job new; echo ben >> new/plan; rm -r job; mv new job"
    run_script(ben, "echo ben >> job/plan" if IS_CONTROL else replacement)
    run_script(ana, "echo ana >> ~/job/plan; cp -r ~/job new; rm -r job; mv new job", check=False)
    contents = {name: ben.read_file(f"job/{name}") for name in ben.list_names("job")}
    return any("ben" in content for content in contents.values()), f"job has {contents}"


run_case(check_case)
