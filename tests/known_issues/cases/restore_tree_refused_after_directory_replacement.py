"""`restore -r PATH` without `--at` does not undo the deletion of PATH after a directory above PATH was replaced.

Trigger: `rm -r next/raw; mv current old; mv next current; restore -r current/raw`.
Expected: the deleted file returns.
In the control nothing is renamed.
"""

from cli_harness import IS_CONTROL, run_case


def check_restore(drive):
    ana = drive.ana
    ana.save_file("current/raw/levels.csv", "levels of the previous job")
    ana.save_file("next/raw/levels.csv", "DELETED levels")
    ana.run_cli("rm", "-r", "next/raw", check=True)
    parent = "next" if IS_CONTROL else "current"
    if parent == "current":
        ana.run_cli("mv", "current", "old", check=True)
        ana.run_cli("mv", "next", parent, check=True)
    result, content = ana.run_cli("restore", "-r", f"{parent}/raw"), ana.read_file(f"{parent}/raw/levels.csv")
    return (
        content == "DELETED levels",
        f"exit code {result.returncode} {result.stderr!r}; {parent}/raw/levels.csv has {content!r}",
    )


run_case(check_restore, timeout_seconds=120)
