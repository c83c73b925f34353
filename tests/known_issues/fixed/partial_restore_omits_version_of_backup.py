"""A restore that misses one server omits versions that were confirmed just before the servers stopped for the backup.

Trigger: version 1 of each file is saved, and 8 of 9 servers stop at once for a backup. Versions 2 and 3 follow, and the 8 are
restored. The ninth hands back version 3, often without its content. With --control, 5 s pass before the servers stop.
Expected: version 1 of each file is readable.
"""

import random
import shutil
import signal
import time

from operator_harness import IS_CONTROL, SITES, map_concurrently, require_true, run_case, wait_until

PATHS = [f"work/{index}/plan" for index in range(24)]


def save_versions(peer):
    def save_version(path):
        info = peer.send_request("GET", f"/v1/info/{path}?consistency=latest&timeout_ms=60000")
        headers = {"If-Match": info.parse_json()["etag"]} if info.is_success else {}
        response = peer.save_file(path, random.randbytes(300_000), headers, timeout_ms=60000)
        require_true(response.is_success, f"{path} is not saved: {response}")

    map_concurrently(save_version, PATHS, 8)


def stop_peers(peers):
    map_concurrently(lambda peer: peer.stop_process(signal.SIGTERM), peers)


def check_case(drive):
    drive.start_fleet(SITES * 3, (), drive_settings="shard_count = 4")
    server, restored_servers = drive.servers[0], drive.servers[:4] + drive.servers[5:]
    save_versions(server)
    time.sleep(5 if IS_CONTROL else 0)
    stop_peers(restored_servers)
    for peer in restored_servers:
        shutil.copytree(peer.directory, drive.root / "backup" / peer.name, ignore=shutil.ignore_patterns("api.sock"))
    drive.start_peers(restored_servers)
    save_versions(server)
    save_versions(server)
    time.sleep(3)
    stop_peers(restored_servers)
    for peer in restored_servers:
        shutil.rmtree(peer.directory)
        shutil.copytree(drive.root / "backup" / peer.name, peer.directory)
    drive.start_peers(restored_servers)

    def list_omitted_paths():
        responses = map_concurrently(lambda path: server.read_file(path, version=1, timeout_ms=4000), PATHS, len(PATHS))
        return [path for path, response in zip(PATHS, responses, strict=True) if not response.is_success]

    wait_until(lambda: not list_omitted_paths(), 15)
    omitted_paths = list_omitted_paths()
    return not omitted_paths, f"version 1 of {omitted_paths} is unreadable"


run_case(check_case)
