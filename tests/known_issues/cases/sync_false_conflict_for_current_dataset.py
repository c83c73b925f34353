"""Ben inserts a row. Ana fetches it, inserts a row, and then updates one column of all rows, always in place.
Expected: no conflict copy, since she is the only writer after the fetch. In the control, she updates only her own row.
"""

from cli_harness import IS_CONTROL, run_case
from client_support import run_sync_pass


def check_case(drive):
    ana, ben = drive.ana, drive.ben
    (ana.home / "north").mkdir()
    ana.run_program("sqlite3", "north/db", "create table t(a, b)", check=True)
    run_sync_pass(ana).check_returncode()
    ben.run_cli("get", "--consistency", "latest", "north/db", check=True)
    ben.run_program("sqlite3", "db", "insert into t values(1, 0)", check=True)
    ben.run_cli("put", "db", "north/db", check=True)
    for statement in ("insert into t values(2, 0)", "update t set b = 1" + (" where a = 2" if IS_CONTROL else "")):
        run_sync_pass(ana).check_returncode()
        ana.run_program("sqlite3", "north/db", statement, check=True)
    result = run_sync_pass(ana)
    names = ben.list_names("north")
    return names == ["db"], f"sync exited with {result.returncode}; drive {names}"


run_case(check_case)
