"""In WAL mode, VACUUM of the newest version fails if another program has read that version first.

Trigger: Ana has two connections in two processes. Ben commits twice; the first connection reads one version, the second the next.
Expected: VACUUM on the first is saved with no conflict copy. With --control the journal mode is DELETE.
"""

import sqlite3
import subprocess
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
    mode = "delete" if IS_CONTROL else "wal"
    run_script(ben, f"sqlite3 survey.db 'PRAGMA journal_mode = {mode}; CREATE TABLE points(id)'")
    first = sqlite3.connect(ana.home / "drive/survey.db", isolation_level=None, timeout=10)
    second = ana.start_program("sqlite3", "drive/survey.db", stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def query_second():
        print("SELECT count(*) FROM points;", file=second.stdin, flush=True)
        second.stdout.readline()

    query_second()
    for query in (lambda: first.execute("SELECT * FROM points").fetchall(), query_second):
        run_script(ben, "sqlite3 survey.db 'INSERT INTO points VALUES (1)'")
        run_script(ana, ":")
        query()
    version_count = len(ben.list_versions("survey.db"))
    try:
        first.execute("VACUUM")
    except sqlite3.OperationalError as error:
        return False, f"VACUUM failed: {error}"
    finally:
        first.close()
    names = ben.list_names()
    is_saved = len(ben.list_versions("survey.db")) > version_count
    unsaved = ana.run_cli("unsaved").stdout.splitlines()[1:]
    return is_saved and names == ["survey.db"], f"VACUUM succeeded; saved: {is_saved}; files: {names}; unsaved: {unsaved}"


run_case(check_case)
