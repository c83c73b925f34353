"""A commit succeeds and is lost after another program, which had the database open, has deleted it and copied a backup there.

Trigger: a connection to a WAL database stays open. A second program connects, deletes the file and copies a backup to its path.
Expected: the first connection's INSERT fails or is saved. With --control the second program closes its connection first.
"""

import sqlite3
import sys
import time

from cli_harness import IS_CONTROL, run_case
from client_support import start_mount


def run_script(user, script, check=True):
    user.run_cli("ls", "-r", "--consistency", "latest")
    time.sleep(1.2)
    return user.run_program("bash", "-ec", f"cd drive; {script}", check=check)


def check_case(drive):
    ana, ben = drive.ana, drive.ben
    start_mount(ana)
    start_mount(ben)
    run_script(ana, "sqlite3 survey.db 'PRAGMA journal_mode = wal; CREATE TABLE points(id)'; cp survey.db ~/backup")
    connection = sqlite3.connect(ana.home / "drive/survey.db", isolation_level=None)
    connection.execute("SELECT * FROM points").fetchall()
    program = f"""import os, shutil, sqlite3
connection = sqlite3.connect('drive/survey.db')
connection.execute('PRAGMA quick_check').fetchall()
{"connection.close()" if IS_CONTROL else ""}
os.remove('drive/survey.db')
shutil.copy('backup', 'drive/survey.db')"""
    ana.run_program(sys.executable, "-c", program, check=True)
    try:
        connection.execute("INSERT INTO points VALUES (1)")
    except sqlite3.OperationalError as error:
        return True, f"the commit failed: {error}"
    finally:
        connection.close()
    row_count = run_script(ben, "sqlite3 survey.db 'SELECT count(*) FROM points'").stdout.strip()
    return row_count == "1", f"the commit succeeded, and the drive has {row_count} rows"


run_case(check_case)
