"""A server that joined after the backup reports only unreachable servers, once the restored ones have gone on without it.

Trigger: 5 servers are restored with their `roster` files, and the sixth starts after them.
With --control, its `roster` is first copied into the restored directories.
Expected: it becomes ready, or its status says that it must join again.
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
    drive.start_peers([new_server])

    for server in [new_server, *servers]:
        server.stop_process()
    for server in servers:
        shutil.rmtree(server.directory)
        shutil.copytree(drive.root / server.name, server.directory)
        if IS_CONTROL:
            shutil.copy(new_server.directory / "roster", server.directory / "roster")
    if IS_CONTROL:
        drive.start_peers([new_server, *servers])
    else:
        drive.start_peers(servers)
        new_server.start_process()

    def is_ready_or_informed():
        status = new_server.get_status()
        return status["ready"] or any("join again" in problem.get("remedy", "") for problem in status["problems"])

    return wait_until(is_ready_or_informed, 30), f"its problems: {new_server.list_problem_codes()}"


run_case(check_case)
