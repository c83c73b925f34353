"""With `min_record_lifetime`, a colleague's `chmod` makes every earlier copy stale once the old record is collected.

Trigger: Ana fetches one file with `get -r`, and reads another on the mount. Ben changes only their modes, and the
servers collect the superseded records. Ana saves her edits, with `put -r` and on the mount.
Expected: both are saved. With --control the servers collect no records.
"""

from cli_harness import Drive, run_case
from client_support import enable_record_collection, wait_for_record_collection

ORIGINAL_CONTENT = "".join(f"station {index},12.{index}\n" for index in range(20))
PATHS = ["job/command-line.csv", "mount.csv"]


def check_saves(drive: Drive) -> tuple[bool, str]:
    ana, ben = drive.ana, drive.ben
    enable_record_collection(drive)
    for path in PATHS:
        ben.save_file(path, ORIGINAL_CONTENT)
    ana_mount_point, ben_mount_point = ana.start_mount(), ben.start_mount()
    ana.run_cli("get", "-r", "--consistency", "latest", "job", "job", check=True)
    ana.run_program("cp", ana_mount_point / "mount.csv", "mount.csv", check=True)
    for path in PATHS:
        (ben_mount_point / path).chmod(0o664)
    wait_for_record_collection(ben, PATHS)

    for path in PATHS:
        (ana.home / path).write_text(ORIGINAL_CONTENT + "added by ana\n")
    put_result = ana.run_cli("put", "-r", "job", "job")
    cp_result = ana.run_program("cp", "mount.csv", ana_mount_point / "mount.csv")
    return put_result.returncode == cp_result.returncode == 0, f"put: {put_result.stderr!r}; cp: {cp_result.stderr!r}"


run_case(check_saves, 'retention = "3s"', timeout_seconds=280)
