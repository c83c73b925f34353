"""A laptop's save is lost after 8 of 9 servers are restored, although the laptop has pinned it.

Trigger: the ninth hands back the next version of the file, without its content or the record of the laptop's version.
The operator restores version 1 of the unreadable files: of half before the laptop returns, and of the others afterwards.
"""

import random
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from operator_harness import SITES, require_true, run_case, wait_until

PATHS = [f"job/{index}/plan" for index in range(20)]
CONTENT_BYTES = 1_500_000


def save_versions(peer, version):
    for path in PATHS:
        content = f"{path} v{version} {random.randbytes(CONTENT_BYTES // 2).hex()}"
        require_true(
            peer.run_cli("put", "--force", "-", path, input=content).returncode == 0,
            "put has failed",
        )


def copy_directory(source, destination):
    subprocess.run(["cp", "-a", "--sparse=always", source, destination], check=True)


def check_case(drive):
    drive.start_fleet(SITES * 3, ("perth",), drive_settings="shard_count = 4")
    server, laptop = drive.servers[0], drive.laptops[0]
    restored_servers = drive.servers[:4] + drive.servers[5:]

    def is_readable(path):
        return server.read_file(path, consistency="latest", timeout_ms=1500).is_success

    def restore_first_versions(paths):
        with ThreadPoolExecutor(len(PATHS)) as pool:
            list(
                pool.map(
                    lambda path: server.run_cli(
                        "restore", path, "1", "--timeout", "2s"
                    ),
                    paths,
                )
            )

    require_true(laptop.run_cli("pin", "job").returncode == 0, "pin has failed")
    save_versions(server, 1)
    for peer in restored_servers:
        peer.process.send_signal(signal.SIGSTOP)
    for peer in restored_servers:
        copy_directory(peer.directory, drive.root / f"backup-{peer.name}")
    for peer in restored_servers:
        peer.process.send_signal(signal.SIGCONT)
    save_versions(laptop, 2)
    laptop.stop_process(signal.SIGTERM)
    save_versions(server, 3)
    time.sleep(3)
    for peer in restored_servers:
        peer.stop_process()
    for peer in restored_servers:
        shutil.rmtree(peer.directory)
        copy_directory(drive.root / f"backup-{peer.name}", peer.directory)
    drive.start_peers(restored_servers)
    time.sleep(10)
    lost_paths = [path for path in PATHS if not is_readable(path)]
    restore_first_versions(lost_paths[::2])
    drive.start_peers([laptop])
    restore_first_versions(lost_paths[1::2])

    def has_second_version(path):
        directory = path.removesuffix("/plan")
        names = [
            entry["name"]
            for entry in server.send_request(
                "GET", f"/v1/dirs/{directory}"
            ).parse_json()["entries"]
        ]
        responses = [
            server.read_file(f"{directory}/{name.replace(' ', '%20')}", timeout_ms=500)
            for name in names
        ]
        responses.append(server.read_file(path, version=2, timeout_ms=500))
        return any(
            response.is_success and response.body.startswith(f"{path} v2".encode())
            for response in responses
        )

    is_kept = wait_until(lambda: all(map(has_second_version, lost_paths)), 60)
    return is_kept, {path: has_second_version(path) for path in lost_paths}


run_case(check_case)
