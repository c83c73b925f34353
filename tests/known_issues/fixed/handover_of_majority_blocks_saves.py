"""Saves fail while new servers that replace a majority of a shard's acceptors copy its history.

Trigger: a drive with one shard and 4,000 versions gets 5 servers that download 100 kB/s, and the old servers are drained.
Expected: every save during the drain succeeds. With --control the new servers have no limit.
"""

import time

from operator_harness import IS_CONTROL, SITES, map_concurrently, require_true, run_case, wait_until


def check_case(drive):
    drive.start_fleet(SITES + SITES[:2], drive_settings="shard_count = 1")
    old_servers, (laptop,) = list(drive.servers), drive.laptops
    map_concurrently(lambda index: laptop.save_file(f"empty-{index}", b""), range(4000))
    ticket = drive.create_ticket(laptop, "server", 5)
    new_servers = [drive.join_peer(ticket, f"new-{index}", SITES[index % 3], "server") for index in range(5)]
    for server in [] if IS_CONTROL else new_servers:
        config_path = server.directory / "config.toml"
        config_path.write_text("download_limit = 100000\n" + config_path.read_text())
    for server in old_servers:
        laptop.run_cli("peer", "drain", server.name)
    for server in new_servers:
        server.start_process()
    require_true(wait_until(lambda: any(laptop.get_shard_counts()[server.name] for server in new_servers), 60), "no shard moved")
    durations, statuses, deadline = [], [], time.monotonic() + 150
    while any(laptop.get_shard_counts()[server.name] for server in old_servers):
        require_true(time.monotonic() < deadline, "the drain has not ended after 150 s")
        start_time = time.monotonic()
        statuses.append(laptop.save_file(f"new-{len(statuses)}", b"x").status)
        durations.append(time.monotonic() - start_time)
        time.sleep(0.5)
    failure_count = sum(status != 201 for status in statuses)
    return failure_count == 0, f"{failure_count} of {len(statuses)} saves failed; the slowest took {max(durations):.1f} s"


run_case(check_case)
