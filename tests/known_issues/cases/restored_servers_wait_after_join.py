#!/usr/bin/env python3
"""All servers are stopped, their `state/` is copied, and they start again. A laptop joins. Later every `state/` is restored from
the copies (docs/disasters.md, "Most servers were restored from backups"). No laptop runs.

Right result: the servers become ready, and the files from before the backup are readable. `--control` omits the join.
"""

import os
import shutil
import signal
import time

from operator_harness import (
    IS_CONTROL,
    log_message,
    map_concurrently,
    require_true,
    run_case,
    wait_until,
    wait_until_healthy,
)


def check_case(drive):
    drive.start_fleet(laptop_sites=())
    servers, server = drive.servers, drive.servers[0]
    paths = [f"job-{index}/plan.txt" for index in range(10)]
    for path in paths:
        require_true(server.save_file(path, b"before the backup").is_success, f"the save of {path} failed")
    wait_until_healthy(servers, 5)
    for peer in servers:
        peer.stop_process(signal.SIGTERM)
    for peer in servers:
        shutil.copytree(peer.directory / "state", drive.root / f"backup-{peer.name}")
    drive.start_peers(servers)
    time.sleep(float(os.environ.get("RUN_SECONDS", 15)))
    log_message("roster_version", server.get_status().get("roster_version"))
    if not IS_CONTROL:
        drive.join_peer(drive.create_ticket(server, "laptop", member="ana"), "ana-laptop", "perth", "laptop")
    time.sleep(2)
    for peer in servers:
        peer.stop_process(signal.SIGTERM)
    for peer in servers:
        shutil.rmtree(peer.directory / "state")
        shutil.copytree(drive.root / f"backup-{peer.name}", peer.directory / "state")
        peer.start_process()
    is_ready = wait_until(
        lambda: all(peer.get_status()["ready"] for peer in servers), float(os.environ.get("WAIT_SECONDS", 30))
    )
    responses = map_concurrently(lambda path: server.read_file(path, timeout_ms=4000), paths)
    readable_count = sum(response.body == b"before the backup" for response in responses)
    save = server.save_file("new.txt", b"new", timeout_ms=4000)
    return is_ready and readable_count == len(paths) and save.is_success, (
        f"ready={is_ready}; {readable_count} of {len(paths)} files readable ({responses[0]}); save: {save}; {server.get_status()['problems']}"
    )


run_case(check_case, 200)
