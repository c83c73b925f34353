"""`VACUUM` leaves a needless conflict copy if the user has read an older version of the database.

Trigger: Ana reads a database, Ben commits, and Ana runs `VACUUM`.
Expected: no conflict copy. With --control she has not read it.
"""

from cli_harness import IS_CONTROL, run_case


def check_case(drive):
    ana, ben = drive.ana, drive.ben
    for user in (ana, ben):
        user.start_mount()
    rows = "INSERT INTO sites SELECT randomblob(100) FROM generate_series(1, 500)"
    for user, statements in [
        (ben, f"CREATE TABLE sites(data); {rows}"),
        (ben if IS_CONTROL else ana, "SELECT count(*) FROM sites"),
        (ben, "DELETE FROM sites WHERE rowid % 2 = 0"),
        (ana, "VACUUM"),
    ]:
        user.list_names()
        user.run_program("sqlite3", "drive/sites.db", statements, check=True)
    names = ben.list_names()
    return names == ["sites.db"], f"the drive has {names}"


run_case(check_case)
