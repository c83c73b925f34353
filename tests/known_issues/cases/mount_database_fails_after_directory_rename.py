"""An open SQLite connection cannot commit after a colleague has renamed its directory.

Trigger: Ben renames the directory between two commits of Ana's connection.
Expected: the second commit is saved. With --control he renames nothing.
"""

import sqlite3
import time

from cli_harness import IS_CONTROL, run_case


def check_case(drive):
    mount_point = drive.ana.start_mount()
    (mount_point / "job").mkdir()
    database = sqlite3.connect(mount_point / "job/points.db", isolation_level=None)
    database.execute("CREATE TABLE points(id)")
    if not IS_CONTROL:
        drive.ben.run_cli("mv", "job", "archive", check=True)
    # The mount's cached entries expire.
    time.sleep(3)
    try:
        database.execute("INSERT INTO points VALUES (1)")
    except sqlite3.OperationalError as error:
        return False, f"the commit failed: {error}"
    return True, "the commit succeeded"


run_case(check_case)
