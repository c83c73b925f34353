"""`recover` in a drive without homes leaves one directory under two names.

Trigger: two laptops keep moving 48 directories when 5 of 7 servers are destroyed. In the last 1.5 s the survivors lose
half of the packets from those. The admin runs `recover`. It depends on timing.
Expected: each directory's file is listed at one path. With --control the moves end 5 s before the loss.
"""

import contextlib
import itertools
import json
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from api_harness import (
    IS_CONTROL,
    Drive,
    Peer,
    PeerSpec,
    build_server_specs,
    holds_within,
    require_network_namespace,
    run_case,
)

JOB_NAMES = [f"job-{index}" for index in range(48)]
LAPTOPS = [PeerSpec("ana-laptop", "ana", "perth", "laptop"), PeerSpec("ben-laptop", "ben", "calama", "laptop")]


def move_continuously(peer: Peer, job: str, stop_event: threading.Event) -> None:
    paths = (f"{job}/{'ab'[index % 2]}/directory-{index}" for index in itertools.count())
    for source, destination in itertools.pairwise(paths):
        etag = peer.get_info(source, timeout_ms=3000).json.get("etag")
        if stop_event.is_set() or not etag:
            return
        body = json.dumps({"from": source, "to": destination, "from_etag": etag})
        peer.send_request("POST", "/v1/moves?timeout_ms=3000", body, {"Content-Type": "application/json"})


def drop_half_of_packets(sources: list[Peer], destinations: list[Peer]) -> None:
    require_network_namespace()
    source_ports, destination_ports = (", ".join(str(peer.port) for peer in peers) for peers in (sources, destinations))
    rule = f"udp sport {{ {source_ports} }} udp dport {{ {destination_ports} }} numgen random mod 2 == 0 drop;"
    subprocess.run(
        ["nft", f"table ip loss {{ chain input {{ type filter hook input priority 0; {rule} }}; }}"], check=True
    )


def list_file_paths(peer: Peer, job: str) -> list[str]:
    output = peer.run_cli("ls", "-r", "--consistency", "latest", "--timeout", "5s", job).stdout
    return [f"{job}/{line}" for line in output.splitlines() if line.endswith("/file")]


def check_directories(drive: Drive) -> tuple[bool, str]:
    lost_servers, survivors, stop_event = drive.servers[:5], drive.servers[5:], threading.Event()
    laptops, admin = [drive.peers[spec.name] for spec in LAPTOPS], survivors[0]
    for job in JOB_NAMES:
        admin.put_file(f"{job}/a/directory-0/file", b"").require_success()
    for job, laptop in zip(JOB_NAMES, itertools.cycle(laptops)):
        threading.Thread(target=move_continuously, args=(laptop, job, stop_event), daemon=True).start()
    time.sleep(3)
    if IS_CONTROL:
        stop_event.set()
        time.sleep(5)
    drop_half_of_packets([*lost_servers, laptops[0]], [*survivors, laptops[1]])
    time.sleep(1.5)
    for server in lost_servers:
        server.process.kill()
    stop_event.set()
    subprocess.run(["nft", "delete table ip loss"], check=True)
    holds_within(lambda: "no_quorum" in str(admin.get_status()), 40)
    with contextlib.suppress(subprocess.TimeoutExpired):
        print(admin.run_cli("recover", "--lost", *(server.name for server in lost_servers), timeout=60))
    with ThreadPoolExecutor(8) as executor:
        path_lists = list(executor.map(lambda job: list_file_paths(admin, job), JOB_NAMES))
    duplicates = [paths for paths in path_lists if len(paths) > 1]
    return not duplicates, f"{sum(map(bool, path_lists))} files are listed; with several paths: {duplicates}"


run_case(
    check_directories,
    280,
    specs=build_server_specs(perth=2, kiruna=2, calama=3) + LAPTOPS,
    fleet_settings="shard_count = 32",
)
