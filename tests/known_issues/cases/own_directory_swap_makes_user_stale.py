"""Renames through the same mount must not make its programs stale.

Trigger: Ana reads `current/plan`, runs `mv current old; mv next current`, and copies a file over `current/plan`.
Nobody else saves anything. Expected: `cp` succeeds, as it does for `next/plan` without the renames (the control).
"""

from cli_harness import IS_CONTROL, run_case
from client_support import start_mount


def check_case(drive):
    ana = drive.ana
    start_mount(ana)
    ana.save_file("current/plan", "one\n")
    ana.save_file("next/plan", "two\n")
    directory, renames = ("next", ":") if IS_CONTROL else ("current", "mv current old; mv next current")
    result = ana.run_program(
        "sh", "-ec", f"echo new > plan; cd drive; cat current/plan; {renames}; cp ~/plan {directory}/plan"
    )
    content = ana.read_file(f"{directory}/plan")
    return (
        result.returncode == 0 and content == "new\n",
        f"cp exited with {result.returncode} {result.stderr!r}; the drive has {content!r}",
    )


run_case(check_case)
