"""The first read of a database that `cp` has copied with its `-wal` leaves a needless conflict copy.

Trigger: Ana copies an open database and its log to the mount, and reads it there.
Expected: no conflict copy. With --control she closes the database first.
"""

import sqlite3

from cli_harness import IS_CONTROL, run_case


def check_case(drive):
    ana = drive.ana
    ana.start_mount()
    database = sqlite3.connect(ana.home / "sites.db")
    database.executescript("PRAGMA journal_mode = WAL; CREATE TABLE sites(id); INSERT INTO sites VALUES (1)")
    if IS_CONTROL:
        database.close()
    ana.run_program("sh", "-c", "cp sites.db* drive && sqlite3 drive/sites.db 'SELECT * FROM sites'", check=True)
    names = drive.ben.list_names()
    return names == ["sites.db"], f"the drive has {names}"


run_case(check_case)
