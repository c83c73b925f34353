"""`mv --force` of a database within one volume leaves the replaced database's -wal file, which SQLite then applies to it.

Expected: the move is refused, or the old -wal file is gone.
"""

from api_harness import Drive, run_case

HEADER = b"SQLite format 3\0"
LOG_HEADER = bytes.fromhex("377f0682002de218")


def check_move(drive: Drive) -> tuple[bool, str]:
    ana = drive.peers["ana-laptop"]
    files = {
        "backup/points.db": HEADER + b"backup",
        "live/points.db": HEADER + b"live",
        "live/points.db-wal": LOG_HEADER,
    }
    for path, content in files.items():
        ana.put_file(path, content).require_success()
    result = ana.run_cli("mv", "--force", "backup/points.db", "live/points.db")
    is_replaced = ana.read_file("live/points.db").require_success().body == files["backup/points.db"]
    names = ana.list_names("live")
    return is_replaced != ("points.db-wal" in names), f"exit code {result.returncode}; live has {names}"


run_case(check_move)
