"""`mv` of a database to a name of 248 to 251 bytes saves its `-wal` file as `-shm`, so its commits are not applied.

Expected: the move is refused, or the log is at NAME-wal. With --control the name has 240 bytes.
"""

from api_harness import IS_CONTROL, Drive, run_case


def check_move(drive: Drive) -> tuple[bool, str]:
    ana, name = drive.peers["ana-laptop"], "x" * (240 if IS_CONTROL else 250)
    ana.put_file("job/a.db", b"SQLite format 3\0").require_success()
    ana.put_file("job/a.db-wal", bytes.fromhex("377f0682002de218")).require_success()
    result = ana.run_cli("mv", "job/a.db", f"job/{name}")
    names = [it.replace(name, "NAME") for it in ana.list_names("job")]
    return sorted(names) in (["NAME", "NAME-wal"], ["a.db", "a.db-wal"]), f"mv exited with {result.returncode}; {names}"


run_case(check_move)
