"""A stale `put` leaves no conflict copy if the version that it was edited from is purged or has expired.

Trigger: Ana fetches version 1 and keeps a copy. Ben edits the file, and an admin purges version 1. Ana fetches the
newest version, and saves her edited copy over it.
Expected: a refusal or a conflict copy, since the comparison cannot run. With --control nothing is purged.
"""

from cli_harness import IS_CONTROL, run_case, wait_until


def check_case(drive):
    ana, ben = drive.ana, drive.ben
    first_content = "".join(f"row {index}\n" for index in range(30))
    ben.save_file("plan", first_content)
    ana.run_cli("get", "plan", check=True)
    ben.save_file("plan", "by ben\n" + first_content)
    if not IS_CONTROL:
        drive.run_on_peer("perth-1", "purge", "plan", 1, check=True)
        wait_until(
            lambda: ana.run_cli("cat", "--version", 1, "plan").returncode != 0,
            "version 1 is purged",
        )
    ana.run_cli("get", "--consistency", "latest", "plan", check=True)
    (ana.home / "plan").write_text(first_content + "by ana\n")
    exit_code = ana.run_cli("put", "plan").returncode
    names = [
        name for name in ben.list_names() if "by ben" in (ben.read_file(name) or "")
    ]
    return bool(names), f"put exited with {exit_code}, and Ben's edit is in {names}"


run_case(check_case)
