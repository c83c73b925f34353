"""`meshdrive mv` of a database that has a `-wal` file ends its history, so a stale save replaces a colleague's edit.

Trigger: Ana reads two databases, on the mount and by WebDAV. Ben inserts a row, saves each with a log, and renames it.
Ana saves her older copies at the new paths.
Expected: each save is refused or leaves a conflict copy, and `log` has the old path. With --control there is no log.
"""

from cli_harness import IS_CONTROL, Drive, run_case, wait_until

NAMES = ("mount", "webdav")


def check_stale_saves(drive: Drive) -> tuple[bool, str]:
    ana, ben = drive.ana, drive.ben
    mount_point = ana.start_mount()
    (ben.home / "job").mkdir()
    for name in NAMES:
        ben.run_program("sqlite3", f"job/{name}.db", "pragma journal_mode=wal", "create table t(a)", check=True)
    ben.run_cli("put", "-r", "job", "job", check=True)
    for name in NAMES:
        wait_until((mount_point / f"job/{name}.db").exists, f"the mount has {name}.db", 60)
    ana.run_program("cp", mount_point / "job/mount.db", "mount.db", check=True)
    (ana.home / "webdav.db").write_bytes(ana.send_webdav_request("GET", "job/webdav.db").body)
    for name in NAMES:
        ben.run_program("sqlite3", f"job/{name}.db", f"insert into t values('row by ben in {name}')", check=True)
        if not IS_CONTROL:
            keep_log = ".dbconfig no_ckpt_on_close on"
            ben.run_program("sqlite3", f"job/{name}.db", keep_log, "insert into t values('logged row')", check=True)
            (ben.home / f"job/{name}.db-shm").unlink()
    ben.run_cli("put", "-r", "job", "job", check=True)
    for name in NAMES:
        ben.run_cli("mv", f"job/{name}.db", f"job/{name}-2.db", check=True)
        ana.run_program("sqlite3", f"{name}.db", "insert into t values('row by ana')", check=True)
        wait_until((mount_point / f"job/{name}-2.db").exists, f"the mount has {name}-2.db", 60)
    has_history = "moved from" in ben.run_cli("log", "job/mount-2.db").stdout
    exit_code = ana.run_program("cp", "mount.db", mount_point / "job/mount-2.db").returncode
    status = ana.send_webdav_request("PUT", "job/webdav-2.db", (ana.home / "webdav.db").read_bytes()).status
    file_names = ben.list_names("job")
    content = "".join(ben.read_file(f"job/{name}") or "" for name in file_names if name.endswith(".db"))
    lost_names = [name for name in NAMES if f"row by ben in {name}" not in content]
    finding = f"cp {exit_code}, PUT {status}; no database has Ben's row of {lost_names}; {file_names}; `log` has the move: {has_history}"
    return not lost_names and has_history, finding


run_case(check_stale_saves)
