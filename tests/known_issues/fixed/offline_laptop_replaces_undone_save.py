"""On an offline laptop whose `state/` was restored too, `get` overwrites the last copy of an undone save.

Trigger: a colleague has saved the file twice since the restore, and the laptop has cached that. With --control it stays online.
"""

import shutil
import signal

from operator_harness import IS_CONTROL, SITES, require_true, run_case, wait_until


def restart_peers(drive, copy_state):
    peers = [*drive.servers, *drive.laptops]
    for peer in peers:
        peer.stop_process(signal.SIGTERM)
    for peer in peers:
        copy_state(peer.directory / "state", drive.root / f"backup-{peer.name}")
    drive.start_peers(peers)


def check_case(drive):
    drive.start_fleet((*SITES, "perth"), drive_settings="shard_count = 16")
    server, laptop = drive.servers[0], drive.laptops[0]

    def save_and_fetch(contents, directory):
        for content in contents:
            require_true(server.run_cli("put", "--force", "-", "job/plan", input=content).returncode == 0, "put has failed")
        require_true(laptop.run_cli("get", "-r", "--consistency", "latest", "job", directory).returncode == 0, "get has failed")

    save_and_fetch(["old"], "copy")
    restart_peers(drive, shutil.copytree)
    save_and_fetch(["undone"], "copy")
    restart_peers(drive, lambda state, backup: (shutil.rmtree(state), shutil.copytree(backup, state)))
    save_and_fetch(["second", "third"], "cached")
    if not IS_CONTROL:
        for peer in drive.servers:
            peer.stop_process()
        require_true(wait_until(lambda: not laptop.get_status()["ready"], 30), "the laptop is still ready")
    laptop.run_cli("get", "-r", "job", "copy")
    contents = sorted(path.read_text() for path in (drive.root / "copy").iterdir())
    return "undone" in contents, contents


run_case(check_case)
