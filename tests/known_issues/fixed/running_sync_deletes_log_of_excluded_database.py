"""A running `sync --exclude points.db` deletes that database's `-wal` file on the drive, with a colleague's commits.

Trigger: the database does not exist when Ana's `sync` starts. Ben then saves it with a log that has a commit.
Expected: the drive keeps the log, and a text with the name of a journal is fetched. With --control the database exists before `sync` starts.
"""

import time

from cli_harness import BINARY, IS_CONTROL, Drive, run_case, wait_until


def check_log(drive: Drive) -> tuple[bool, str]:
    ana, ben = drive.ana, drive.ben

    def save_database() -> None:
        (ben.home / "job").mkdir()
        statements = [
            "pragma journal_mode=wal",
            ".dbconfig no_ckpt_on_close on",
            "create table t(a)",
            "insert into t values(7)",
        ]
        ben.run_program("sqlite3", "job/points.db", *statements, check=True)
        (ben.home / "job/points.db-shm").unlink()
        ben.run_cli("put", "-r", "job", "job", check=True)

    ben.save_file("job/plan", "plan")
    if IS_CONTROL:
        save_database()
    with open(ana.home / "sync.log", "w") as log:
        ana.start_program(BINARY, "sync", "job", "job", "--exclude", "points.db", stdout=log, stderr=log)
    wait_until((ana.home / "job/plan").exists, "sync has fetched plan", 60)
    if not IS_CONTROL:
        save_database()
    ben.save_file("job/points.db-journal", "a text")
    wait_until((ana.home / "job/points.db-journal").exists, "sync has fetched the text", 60)
    # A longer delay can only reveal the bug.
    time.sleep(5)
    ben.run_cli("rm", "job/points.db-journal", check=True)
    ben.run_cli("get", "-r", "job", "copy", check=True)
    names = ben.list_names("job")
    query = ben.run_program("sqlite3", "copy/points.db", "select a from t")
    return (
        query.stdout == "7\n",
        f"the drive has {names}; the query gives {query.stdout + query.stderr!r}; sync: {(ana.home / 'sync.log').read_text()!r}",
    )


run_case(check_log)
