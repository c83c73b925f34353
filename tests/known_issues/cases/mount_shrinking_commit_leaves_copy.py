"""A commit on the newest version that shrinks a database leaves a conflict copy of the whole database.

With --control Ana has not read the earlier version.
"""

from cli_harness import IS_CONTROL, run_case


def run_step(drive, user, script):
    """Runs `script`, updates both users' peers, and returns its exit code and standard error."""
    result = user.run_program("sh", "-c", script)
    for reader in (drive.ana, drive.ben):
        reader.list_names()
    return result.returncode, result.stderr


def check_case(drive):
    ana, ben = drive.ana, drive.ben
    for user in (ana, ben):
        user.start_mount()
    rows = "CREATE TABLE sites(data); INSERT INTO sites SELECT randomblob(100) FROM generate_series(1, 500)"
    for user, statements in [
        (ben, f"PRAGMA auto_vacuum=FULL; {rows}"),
        (ben if IS_CONTROL else ana, "SELECT count(*) FROM sites"),
        (ben, "CREATE TABLE notes(text); INSERT INTO notes VALUES(1)"),
        (ana, "DROP TABLE sites"),
    ]:
        run_step(drive, user, f"sqlite3 drive/sites.db '{statements}'")
    names = ben.list_names()
    return names == ["sites.db"], f"the drive has {names}"


run_case(check_case)
