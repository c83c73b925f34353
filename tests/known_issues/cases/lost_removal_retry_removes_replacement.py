#!/usr/bin/env python3
"""Two of 4 servers are lost and removed by POST /v1/removals with an Idempotency-Key. A replacement joins under one of the names and has
not started yet. The request is repeated with its key (docs/api.md: that "spares a new bearer of a name").

Right result: the replacement stays in the drive and the key does not rotate again. `--control` uses 6 servers, which need no recovery.
"""

import json
import shutil

from operator_harness import IS_CONTROL, SITES, require_true, run_case, wait_until


def check_case(drive):
    drive.start_fleet((SITES * 2)[: 6 if IS_CONTROL else 4], ())
    server, lost_servers = drive.servers[0], drive.servers[2:4]
    require_true(server.save_file("plan.txt", b"saved").is_success, "the save failed")
    for peer in lost_servers:
        peer.stop_process()
    body = json.dumps({"peers": [peer.name for peer in lost_servers], "lost": True})
    headers = {"Content-Type": "application/json", "Idempotency-Key": "removal-1"}
    first = server.send_request("POST", "/v1/removals?timeout_ms=30000", body, headers)
    require_true(first.is_success, f"the removal failed: {first}")
    shutil.rmtree(lost_servers[0].directory)
    replacement = drive.join_peer(
        drive.create_ticket(server, "server"), lost_servers[0].name, lost_servers[0].site, "server"
    )
    second = server.send_request("POST", "/v1/removals?timeout_ms=15000", body, headers)
    replacement.start_process()
    is_removed = wait_until(lambda: "removed" in replacement.list_problem_codes(), 6)
    return (
        not is_removed and first.body == second.body,
        f"first: {first.body}; retry: {second.body}; replacement removed: {is_removed}",
    )


run_case(check_case, 85)
