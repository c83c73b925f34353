"""`log` says that a file was moved to the root, once another directory has replaced its destination directory.

Trigger: `mv job/inbox/plan.txt job/done/`, `rm -r job/done`, `mv job/next job/done`, and `log job/inbox/plan.txt`.
Expected: `moved_to` is `job/done/plan.txt`. With --control no directory is moved to `job/done`.
"""

from cli_harness import IS_CONTROL, Drive, run_case, wait_until


def check_history(drive: Drive) -> tuple[bool, str]:
    ana = drive.ana
    ana.save_file("job/inbox/plan.txt", "plan")
    ana.run_cli("mkdir", "job/done", "job/next", check=True)
    ana.run_cli("mv", "job/inbox/plan.txt", "job/done/", check=True)
    ana.run_cli("rm", "-r", "job/done", check=True)
    if not IS_CONTROL:
        ana.run_cli("mv", "job/next", "job/done", check=True)
    versions = wait_until(lambda: drive.ben.list_versions("job/inbox/plan.txt"), "log lists a version", 60)
    destination = versions[-1].get("moved_to")
    return destination == "job/done/plan.txt", f"moved_to is {destination!r}"


run_case(check_history, timeout_seconds=280)
