"""Ben saves a crashed database with its hot journal by put --atomic. Ana changes only the mode of the database, and synchronizes.
Expected: the unfinished transaction is rolled back. In the control, there is no chmod.
"""

import os
import sys

from cli_harness import IS_CONTROL, run_case
from client_support import run_sync_pass

CRASH_SOURCE = """
import os, sqlite3, time
connection = sqlite3.connect("db")
connection.execute("pragma cache_size=5")
connection.execute("update t set a = 1")
# The transaction writes the database after its last write of the journal.
while os.stat("db").st_mtime_ns <= os.stat("db-journal").st_mtime_ns:
    time.sleep(0.1)
    connection.execute("update t set a = a + 1 where rowid < 2500")
os._exit(0)
"""
CREATE_SQL = """create table t(a, b); with recursive c(x) as (select 1 union all select x + 1 from c where x < 5000)
    insert into t select 0, randomblob(200) from c"""


def check_case(drive):
    ana, ben = drive.ana, drive.ben
    ben.run_program("sqlite3", "db", CREATE_SQL, check=True)
    ben.run_cli("put", "db", "north/db", check=True)
    ben.run_program(sys.executable, "-c", CRASH_SOURCE, check=True)
    ben.run_cli("put", "--atomic", "db", "db-journal", "north/", check=True)
    if not IS_CONTROL:
        ana.run_cli("get", "-r", "--consistency", "latest", "north", "copy", check=True)
        os.chmod(ana.home / "copy/db", 0o664)
        ana.run_cli("put", "-r", "copy", "north", check=True)
    result = run_sync_pass(ana)
    ben.run_cli("get", "-r", "--consistency", "latest", "north", "result", check=True)
    output = ben.run_program("sqlite3", "result/db", "select a, count(*) from t group by a").stdout.split()
    finding = f"sync exited with {result.returncode}; drive {ben.list_names('north')}; rows by value {output}"
    return output == ["0|5000"], finding


run_case(check_case)
