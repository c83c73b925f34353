"""After a restore that misses one server, `sync` and `get` replace the last copy of a confirmed save.

Trigger: after the backup, a laptop saves version 2 of each file, and a server saves version 3 while the laptop is stopped. 8 of 9
servers are restored. The ninth hands back every version 3, but has the content of only some. The laptop does not save version 2
again, so the other files are unreadable. The operator follows the remedy in `status`, and restores version 1 of one.
With --control, the servers only restart.
Expected: version 2 or 3 of that file stays on the drive or in the laptop's directories.
"""

import random
import shutil
import signal
import time

from operator_harness import IS_CONTROL, SITES, log_message, map_concurrently, require_true, run_case, wait_until

PATHS = [f"work/{index}/plan" for index in range(16)]


def save_versions(peer, version):
    def save_version(path):
        info = peer.send_request("GET", f"/v1/info/{path}?consistency=latest&timeout_ms=60000")
        headers = {"If-Match": info.parse_json()["etag"]} if info.is_success else {}
        content = f"{path} {version} ".encode() + random.randbytes(300_000)
        response = peer.save_file(path, content, headers, timeout_ms=60000)
        require_true(response.is_success, f"version {version} of {path} is not saved: {response}")

    map_concurrently(save_version, PATHS, 4)


def run_command(peer, *arguments):
    result = peer.run_cli(*arguments, "--timeout", "60s")
    require_true(result.returncode == 0, f"{arguments[0]} failed: {result.stderr}")


def stop_peers(peers):
    map_concurrently(lambda peer: peer.stop_process(signal.SIGTERM), peers)


def check_case(drive):
    drive.start_fleet(SITES * 3, ("perth",), drive_settings="shard_count = 4")
    server, (laptop,) = drive.servers[0], drive.laptops
    restored_servers = drive.servers[:4] + drive.servers[5:]
    sync_directory, get_directory = drive.root / "sync", drive.root / "get"
    sync_directory.mkdir()
    run_command(laptop, "pin", "work")
    save_versions(server, 1)
    time.sleep(3)
    stop_peers(restored_servers)
    for peer in restored_servers:
        shutil.copytree(peer.directory, drive.root / "backup" / peer.name, ignore=shutil.ignore_patterns("api.sock"))
    drive.start_peers(restored_servers)
    save_versions(laptop, 2)
    run_command(laptop, "sync", "--once", sync_directory, "work")
    run_command(laptop, "get", "-r", "work", get_directory)
    stop_peers([laptop])
    save_versions(server, 3)
    time.sleep(2)
    stop_peers(restored_servers)
    for peer in [] if IS_CONTROL else restored_servers:
        shutil.rmtree(peer.directory)
        shutil.copytree(drive.root / "backup" / peer.name, peer.directory)
    drive.start_peers([*restored_servers, laptop])

    def list_unreadable_paths():
        responses = map_concurrently(lambda path: server.read_file(path, consistency="latest", timeout_ms=2000), PATHS)
        return [path for path, response in zip(PATHS, responses, strict=True) if not response.is_success]

    wait_until(lambda: not list_unreadable_paths(), 10)
    unreadable_paths = list_unreadable_paths()
    if not unreadable_paths:
        return True, "every file is readable"
    path = unreadable_paths[0]
    log_message("unreadable:", unreadable_paths, "undone:", laptop.send_request("GET", "/v1/undone").body)
    server.run_cli("restore", path, 1, "--timeout", "3s")
    if not wait_until(lambda: laptop.read_file(path, timeout_ms=2000).is_success, 20):
        return False, f"{len(unreadable_paths)} files are unreadable, and {path} stays so after `restore`"
    # The other unreadable files fail this pass.
    laptop.run_cli("sync", "--once", sync_directory, "work", "--timeout", "2s")
    directory = path.rpartition("/")[0]
    run_command(laptop, "get", "-r", directory, get_directory / directory.removeprefix("work/"))
    local_files = [file for root in (sync_directory, get_directory) for file in root.rglob("plan*")]
    contents = [file.read_bytes() for file in local_files]
    contents += map_concurrently(
        lambda version: server.read_file(path, version=version, timeout_ms=2000).body, range(2, 6)
    )
    copy_count = sum(content.startswith((f"{path} 2 ".encode(), f"{path} 3 ".encode())) for content in contents)
    return (
        copy_count > 0,
        f"{len(unreadable_paths)} files are unreadable; {copy_count} copies of version 2 or 3 of {path} remain",
    )


run_case(check_case)
