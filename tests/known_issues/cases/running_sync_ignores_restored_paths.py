"""A `sync` that runs through a restore of all servers never fetches a path whose deletion or rename was undone.

With --control, `sync` is restarted after the restore.
"""

import shutil
import signal
import subprocess
import time

from operator_harness import BINARY, IS_CONTROL, SITES, require_true, run_case, wait_until


def check_case(drive):
    drive.start_fleet(server_sites=(*SITES, "perth"), laptop_sites=(), drive_settings="shard_count = 16")
    servers, directory = drive.servers, drive.root / "sync"

    def start_sync():
        arguments = [BINARY, "-d", servers[0].directory, "sync", directory, "job"]
        return drive.start_process(arguments, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    for name in ("sub/plan", "deleted", "readme", "keep"):
        require_true(servers[1].save_file(f"job/{name}", name.encode()).is_success, "a save has failed")
    for server in servers:
        server.stop_process(signal.SIGTERM)
    for server in servers:
        shutil.copytree(server.directory / "state", drive.root / server.name)
    drive.start_peers(servers)
    directory.mkdir()
    process = start_sync()
    require_true(wait_until((directory / "sub/plan").exists, 10), "sync has not fetched job")
    time.sleep(1)
    (directory / "deleted").unlink()
    (directory / "sub").rename(directory / "final")
    time.sleep(3)
    for server in servers:
        server.stop_process(signal.SIGTERM)
    for server in servers:
        shutil.rmtree(server.directory / "state")
        shutil.copytree(drive.root / server.name, server.directory / "state")
    drive.start_peers(servers)
    if IS_CONTROL:
        process.terminate()
        process.wait()
        start_sync()
    is_fetched = wait_until(lambda: (directory / "deleted").exists() and (directory / "sub/plan").exists(), 25)
    states = servers[0].send_request("GET", "/v1/syncs").parse_json()["syncs"][0]["files"]
    return is_fetched, f"local: {sorted(str(path.relative_to(directory)) for path in directory.rglob('*'))}; {states}"


run_case(check_case)
