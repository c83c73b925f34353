"""`mv e.db E.db` leaves `e.db-wal`. `get -r` then gives a database without its commits, and `sync --once` never ends.

Expected: both give the row. With --control the new name is `F.db`.
"""

import subprocess

from cli_harness import IS_CONTROL, Drive, run_case


def check_rename(drive: Drive) -> tuple[bool, str]:
    ana, ben, name = drive.ana, drive.ben, "F.db" if IS_CONTROL else "E.db"
    (ben.home / "job").mkdir()
    statements = ["pragma journal_mode=wal", ".dbconfig no_ckpt_on_close on", "create table t(a)", "insert into t values(7)"]
    ben.run_program("sqlite3", "job/e.db", *statements, check=True)
    (ben.home / "job/e.db-shm").unlink()
    ben.run_cli("put", "-r", "job", "job", check=True)
    ben.run_cli("mv", "job/e.db", f"job/{name}", check=True)
    ben.run_cli("get", "-r", "job", "copy", check=True)
    try:
        sync_result = ana.run_cli("sync", "--once", "job", "job", timeout=10).returncode
    except subprocess.TimeoutExpired as error:
        sync_result = f"still runs after 10 s, with {len(error.stdout or b'')} bytes of output: {(error.stdout or b'')[-150:]}"
    queries = [user.run_program("sqlite3", f"{root}/{name}", "select a from t") for user, root in ((ben, "copy"), (ana, "job"))]
    outputs = [query.stdout + query.stderr for query in queries]
    return outputs == ["7\n"] * 2, f"the drive has {ben.list_names('job')}; get and sync give {outputs}; sync: {sync_result}"


run_case(check_rename)
