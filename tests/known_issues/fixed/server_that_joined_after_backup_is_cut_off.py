"""A server that joined after the backup reports only unreachable servers, once the restored ones have gone on without it.

Trigger: 5 servers are restored with their `roster` files, and the sixth and a new laptop start after them.
With --control, the sixth's `roster` is first copied into the restored directories.
Expected: each becomes ready, or its status says that it must join again and nothing else.
"""

import shutil

from operator_harness import IS_CONTROL, SITES, require_true, run_case, wait_until


def check_case(drive):
    drive.start_fleet((SITES * 2)[:5], (), drive_settings="shard_count = 4")
    servers = list(drive.servers)
    require_true(servers[0].save_file("plan", b"data").is_success, "the first save failed")
    for server in servers:
        server.stop_process()
    for server in servers:
        shutil.copytree(server.directory, drive.root / server.name, ignore=shutil.ignore_patterns("api.sock"))
    drive.start_peers(servers)
    new_server = drive.join_peer(drive.create_ticket(servers[0], "server", 1), "new-server", SITES[2], "server")
    new_peers = [new_server, drive.join_peer(drive.create_ticket(servers[0], "laptop", 1), "new-laptop", SITES[0], "laptop")]
    drive.start_peers(new_peers)

    for server in [*new_peers, *servers]:
        server.stop_process()
    for server in servers:
        shutil.rmtree(server.directory)
        shutil.copytree(drive.root / server.name, server.directory)
        if IS_CONTROL:
            shutil.copy(new_server.directory / "roster", server.directory / "roster")
    if IS_CONTROL:
        drive.start_peers([*new_peers, *servers])
    else:
        drive.start_peers(servers)
        for peer in new_peers:
            peer.start_process()

    def is_ready_or_informed(peer):
        status = peer.get_status()
        return status["ready"] or ["join again" in problem.get("remedy", "") for problem in status["problems"]] == [True]

    is_correct = all(wait_until(lambda: is_ready_or_informed(peer), 30) for peer in new_peers)
    return is_correct, f"their problems: {[peer.list_problem_codes() for peer in new_peers]}"


run_case(check_case)
