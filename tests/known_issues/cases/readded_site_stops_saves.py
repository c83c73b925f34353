#!/usr/bin/env python3
"""The only server of a second site is retired. Later a server joins at that site and is not started yet.

Right result: saves go on, as at a site that never had a server (`--control`).
"""

import time

from operator_harness import IS_CONTROL, require_true, run_case


def check_case(drive):
    drive.start_fleet(("perth",) * 5 + (() if IS_CONTROL else ("kiruna",)), ())
    server = drive.servers[0]
    if not IS_CONTROL:
        require_true(
            server.run_cli("--timeout", "30s", "peer", "remove", "server-5").returncode == 0, "the removal failed"
        )
        drive.servers[5].stop_process()
    require_true(server.save_file("before.txt", b"saved").is_success, "the save before the join failed")
    drive.join_peer(drive.create_ticket(server, "server"), "replacement", "kiruna", "server")
    time.sleep(8)
    response = server.save_file("after.txt", b"saved", timeout_ms=8000)
    return response.is_success, f"save: {response}; problems: {server.list_problem_codes()}"


run_case(check_case, 85)
