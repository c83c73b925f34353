"""A `-journal` that is stored after its database rolls back a finished commit.

Trigger: Ana saves a database, and then with `put --force` a copy of the journal of its last commit.
Expected: the database keeps that commit. With --control she does not save the journal.
"""

from cli_harness import IS_CONTROL, require_programs, run_case


def check_case(drive):
    require_programs("sqlite3")
    ana = drive.ana
    statements = "CREATE TABLE points(id); BEGIN; INSERT INTO points VALUES (1)"
    ana.run_program("sqlite3", "points.db", statements, ".shell ln points.db-journal journal", "COMMIT", check=True)
    ana.run_cli("put", "points.db", check=True)
    if not IS_CONTROL:
        ana.run_cli("put", "--force", "journal", "points.db-journal", check=True)
    ana.start_mount()
    row_count = ana.run_program("sqlite3", "drive/points.db", "SELECT count(*) FROM points", check=True).stdout.strip()
    return row_count == "1", f"the table has {row_count} rows"


run_case(check_case)
