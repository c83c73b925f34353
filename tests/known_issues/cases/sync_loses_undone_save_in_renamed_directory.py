"""After a restore of all servers, `sync` overwrites the last copy of an undone save whose directory has another name.

Trigger: the user edits sub/plan and renames sub after the backup. With --colleague, a colleague renames it after the restore.
With --control nobody renames it. With --running, `sync` runs throughout instead of with --once.
"""

import shutil
import signal
import subprocess
import sys
import time

from operator_harness import BINARY, IS_CONTROL, SITES, log_message, require_true, run_case


def check_case(drive):
    drive.start_fleet(server_sites=(*SITES, "perth"), laptop_sites=(), drive_settings="shard_count = 16")
    servers, directory = drive.servers, drive.root / "sync"
    is_running, is_colleague = "--running" in sys.argv, "--colleague" in sys.argv

    def run_sync():
        if is_running:
            return time.sleep(6)
        result = servers[0].run_cli("sync", "--once", directory, "job")
        log_message("sync exits with", result.returncode, result.stdout.splitlines()[-4:])

    def read_tree():
        return {str(path.relative_to(directory)): path.read_text() for path in directory.rglob("*") if path.is_file()}

    for name in ("sub/plan", "sub/notes", "readme"):
        require_true(servers[1].save_file(f"job/{name}", f"old {name}".encode()).is_success, "a save has failed")
    directory.mkdir()
    if is_running:
        drive.start_process([BINARY, "-d", servers[0].directory, "sync", directory, "job"], stdout=subprocess.DEVNULL)
    run_sync()
    for server in servers:
        server.stop_process(signal.SIGTERM)
    for server in servers:
        shutil.copytree(server.directory / "state", drive.root / server.name)
    drive.start_peers(servers)
    (directory / "sub/plan").write_text("confirmed edit")
    run_sync()
    require_true(servers[1].read_file("job/sub/plan", consistency="latest").body == b"confirmed edit", "not saved")
    if not (IS_CONTROL or is_colleague):
        (directory / "sub").rename(directory / "final")
        run_sync()
    for server in servers:
        server.stop_process(signal.SIGTERM)
    for server in servers:
        shutil.rmtree(server.directory / "state")
        shutil.copytree(drive.root / server.name, server.directory / "state")
    drive.start_peers(servers)
    if is_colleague:
        require_true(servers[1].run_cli("mv", "job/sub", "job/final").returncode == 0, "mv has failed")
    run_sync()
    run_sync()
    return "confirmed edit" in read_tree().values(), read_tree()


run_case(check_case)
