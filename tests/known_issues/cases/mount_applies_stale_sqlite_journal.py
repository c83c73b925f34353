"""A stale `-journal` or `-wal` that is copied to the drive is applied, and undoes a commit.

Trigger: a closed database is saved, and then a copy of its journal or log that is one commit old. SQLite opens it on a mount.
Expected: each database has its last commit. With --control only the databases are saved.
"""

import shutil
import sqlite3

from cli_harness import IS_CONTROL, run_case


def create_database(path, journal_mode, copy_path):
    """Commits the states 1 and 2, and copies the journal or log to `copy_path` before the second commit."""
    connection = sqlite3.connect(path, isolation_level=None)
    # Without synchronization, the header of the journal is valid before the commit.
    connection.executescript(f"""
        pragma journal_mode = {journal_mode}; pragma synchronous = off;
        create table survey (state); insert into survey values (1); begin; update survey set state = 2;
    """)
    shutil.copy(f"{path}{copy_path.suffix.removeprefix('.db')}", copy_path)
    connection.execute("commit")
    connection.close()


def check_case(drive):
    ana, states = drive.ana, {}
    mount_point = ana.start_mount()
    for journal_mode, suffix in (("delete", "-journal"), ("wal", "-wal")):
        name, copy_path = f"{journal_mode}.db", ana.home / f"copy.db{suffix}"
        create_database(ana.home / name, journal_mode, copy_path)
        ana.run_cli("put", name, name, check=True)
        if not IS_CONTROL:
            copy_path.touch()
            ana.run_cli("put", copy_path, name + suffix, check=True)
        result = ana.run_program("sqlite3", mount_point / name, "select state from survey", check=True)
        states[suffix] = int(result.stdout)
    return set(states.values()) == {2}, f"state 2 was committed last; states on the mount: {states}"


run_case(check_case)
