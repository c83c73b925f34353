"""A change of a database's attributes must not remove the commits in its stored write-ahead log.

Trigger: Ana uploads a database and its valid `-wal`, which has 20 commits. Ben runs `touch` on the database, which
changes no content. Expected: SQLite on the mount finds the 20 rows. The control omits `touch`.
"""

from cli_harness import IS_CONTROL, require_programs, run_case, wait_until
from client_support import start_mount, wait_for_newest_version


def check_case(drive):
    require_programs("sqlite3")
    ana, ben = drive.ana, drive.ben
    ana_mount, ben_mount = start_mount(ana), start_mount(ben)
    ana.run_program("sqlite3", "survey.db", "PRAGMA journal_mode = WAL; CREATE TABLE points(x)", check=True)
    inserts = "INSERT INTO points VALUES (1);" * 20
    ana.run_program(
        "sqlite3", "survey.db", inserts, ".shell mkdir copy; cp -p survey.db survey.db-wal copy", check=True
    )
    for name in ("survey.db", "survey.db-wal"):
        ana.run_cli("put", f"copy/{name}", name, check=True)
        wait_for_newest_version(ana, name)
    if not IS_CONTROL:
        ben.run_program("touch", ben_mount / "survey.db", check=True)
        wait_until(lambda: len(ana.list_versions("survey.db")) == 2, "touch has saved version 2")
        wait_for_newest_version(ana, "survey.db")
    result = ana.run_program("sqlite3", ana_mount / "survey.db", "SELECT count(*) FROM points; PRAGMA integrity_check")
    return result.stdout.split() == [
        "20",
        "ok",
    ], f"SQLite printed {result.stdout.split()} {result.stderr!r}; the drive has {ana.list_names()}"


run_case(check_case)
