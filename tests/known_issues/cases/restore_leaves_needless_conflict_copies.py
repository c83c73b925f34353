"""After a restore, laptops add conflict copies whose content the drive does not lack.

Triggers: after the backup, two files exchange their names, and `plan` gets versions 2 and 3. One laptop has version 2, and another
has version 3. All servers are restored, and `plan` is saved. The laptop with version 3 returns first.
Expected: version 3 of `plan` is the only conflict copy, since it descends from version 2, and moves are not repeated.
"""

import shutil
import signal
import time

from operator_harness import SITES, map_concurrently, require_true, run_case, wait_until


def save_version(peer, path, content):
    info = peer.send_request("GET", f"/v1/info/{path}?consistency=latest&timeout_ms=60000")
    headers = {"If-Match": info.parse_json()["etag"]} if info.is_success else {}
    response = peer.save_file(path, content, headers, timeout_ms=60000)
    require_true(response.is_success, f"{path} is not saved: {response}")


def stop_peers(peers):
    map_concurrently(lambda peer: peer.stop_process(signal.SIGTERM), peers)


def list_copies(server):
    response = server.send_request("GET", "/v1/dirs/?consistency=latest&timeout_ms=60000")
    require_true(response.is_success, f"the listing failed: {response}")
    return sorted({entry["name"] for entry in response.parse_json()["entries"]} - {"plan", "left", "right"})


def check_case(drive):
    drive.start_fleet((SITES * 2)[:5], ("perth", "perth"), drive_settings="shard_count = 4")
    server, (older_laptop, newer_laptop) = drive.servers[0], drive.laptops
    for path in ("plan", "left", "right"):
        save_version(newer_laptop, path, path.encode())
    stop_peers(drive.servers)
    for peer in drive.servers:
        shutil.copytree(peer.directory, drive.root / "backup" / peer.name, ignore=shutil.ignore_patterns("api.sock"))
    drive.start_peers(drive.servers)
    save_version(older_laptop, "plan", b"undone 2")
    stop_peers([older_laptop])
    save_version(newer_laptop, "plan", b"undone 3")
    for source, target in (("left", "spare"), ("right", "left"), ("spare", "right")):
        result = newer_laptop.run_cli("mv", source, target, "--timeout", "60s")
        require_true(result.returncode == 0, f"the move of {source} failed: {result.stderr}")
    stop_peers([newer_laptop, *drive.servers])
    for peer in drive.servers:
        shutil.rmtree(peer.directory)
        shutil.copytree(drive.root / "backup" / peer.name, peer.directory)
    drive.start_peers(drive.servers)
    save_version(server, "plan", b"after the restore")
    drive.start_peers([newer_laptop])
    has_copy = wait_until(lambda: any(name.startswith("plan") for name in list_copies(server)), 90)
    require_true(has_copy, "version 3 of plan is not saved again")
    drive.start_peers([older_laptop])
    time.sleep(10)
    copies = list_copies(server)
    return len(copies) == 1, f"the conflict copies are {copies}"


run_case(check_case)
