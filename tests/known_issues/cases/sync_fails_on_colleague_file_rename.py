"""`sync` does not follow a colleague's rename of a file.

Trigger: Ben renames a file between two passes of Ana's `sync --once`.
Expected: her directory has the names of the drive. With --control Ben deletes the file instead.
"""

from cli_harness import IS_CONTROL, run_case


def check_case(drive):
    ana, ben, directory = drive.ana, drive.ben, drive.ana.home / "north"
    ben.save_file("north/draft.txt", "draft")
    ben.save_file("north/other.txt", "other")
    ana.run_cli("sync", directory, "north", "--once", check=True)
    ben.run_cli(
        *(["rm", "north/draft.txt"] if IS_CONTROL else ["mv", "north/draft.txt", "north/final.txt"]), check=True
    )
    for _ in range(2):
        result = ana.run_cli("sync", directory, "north", "--once")
    local_names, drive_names = sorted(path.name for path in directory.iterdir()), sorted(ben.list_names("north"))
    return (
        local_names == drive_names,
        f"local {local_names}, drive {drive_names}; exit code {result.returncode} {result.stderr!r}",
    )


run_case(check_case)
