"""The server that was not restored must rejoin the drive, although the others have decided its slots again.

Trigger: the snapshots were taken during moves, and that server starts 12 s after the others.
With --control the drive is idle for 7 s before them.
Expected: it is ready, and its `local` reads give what `latest` reads on a restored server give.
"""

import json
import shutil
import signal
import threading
import time

from operator_harness import (
    IS_CONTROL,
    SITES,
    map_concurrently,
    require_true,
    run_case,
    wait_until,
)


def save_newest(peer, path, content):
    info = peer.send_request("GET", f"/v1/info/{path}?consistency=latest")
    response = peer.save_file(
        path,
        content,
        {"If-Match": info.parse_json()["etag"]} if info.is_success else {},
    )
    require_true(response.is_success, f"the save of {path} failed: {response}")


def take_snapshots(drive):
    """Copies each data directory while all servers are paused, as a file system snapshot would."""
    for server in drive.servers:
        server.process.send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    for server in drive.servers:
        backup = drive.root / f"backup-{server.name}"
        shutil.copytree(
            server.directory, backup, ignore=shutil.ignore_patterns("api.sock")
        )
    for server in drive.servers:
        server.process.send_signal(signal.SIGCONT)


def restore_servers(drive, restored_servers):
    """Stops all servers, restores restored_servers, and starts all together."""
    for server in drive.servers:
        server.process.send_signal(signal.SIGKILL)
    for server in drive.servers:
        server.stop_process()
    for server in restored_servers:
        shutil.rmtree(server.directory)
        shutil.copytree(drive.root / f"backup-{server.name}", server.directory)
    for server in drive.servers:
        server.start_process()


def move_file(peer, source, destination):
    etag = peer.send_request(
        "GET", f"/v1/info/{source}?consistency=latest"
    ).parse_json()["etag"]
    body = json.dumps({"from": source, "to": destination, "from_etag": etag})
    response = peer.send_request(
        "POST", "/v1/moves", body, {"Content-Type": "application/json"}
    )
    require_true(response.is_success, f"the move of {source} failed: {response}")


def check_case(drive):
    settings = 'shard_count = 16\n[[site]]\nname = "remote"\nlink = "geo"\n'
    drive.start_fleet((*SITES, *SITES, "remote"), (), drive_settings=settings)
    server, directories = drive.servers[0], [f"job-{index}" for index in range(24)]
    for directory in directories:
        save_newest(server, f"{directory}/draft-0", b"old")
    is_stopped = threading.Event()

    def move_repeatedly(directory):
        index = 0
        while not is_stopped.is_set():
            move_file(
                server,
                f"{directory}/draft-{index % 3}",
                f"{directory}/draft-{(index + 1) % 3}",
            )
            index += 1
            time.sleep(0.05)

    load = threading.Thread(
        target=map_concurrently, args=(move_repeatedly, directories, 24)
    )
    load.start()
    time.sleep(2)
    if IS_CONTROL:
        is_stopped.set()
        time.sleep(7)
    take_snapshots(drive)
    is_stopped.set()
    load.join()
    for directory in directories:
        save_newest(server, f"{directory}/plan", b"new")
    time.sleep(7)
    restore_servers(drive, drive.servers[:-1])
    drive.servers[-1].stop_process()
    time.sleep(12)
    drive.servers[-1].start_process()
    late_server = drive.servers[-1]
    paths = [f"{name}/{file}" for name in directories for file in ("plan", "draft-0", "draft-1", "draft-2")]

    def is_read_differently(path):
        late = late_server.read_file(path, consistency="local", timeout_ms=3000)
        expected = server.read_file(path, consistency="latest", timeout_ms=3000)
        return expected.status not in (200, 404) or (late.status, late.is_success and late.body) != (
            expected.status,
            expected.is_success and expected.body,
        )

    def list_different_paths():
        return [path for path, is_different in zip(paths, map_concurrently(is_read_differently, paths)) if is_different]

    is_ready = wait_until(lambda: late_server.get_status()["ready"], 60)
    is_equal = is_ready and wait_until(lambda: not list_different_paths(), 60)
    return is_equal, f"its problems: {late_server.list_problem_codes()}; different paths: {list_different_paths()}"


run_case(check_case)
