"""Files are saved in a home from another site, and the home moves to that site. The server with most off-site copies loses its disk.

Expected: each file gets an off-site copy again, or the status reports a problem.
"""

import json
import os

from replica_support import get_retained_bytes, list_problems, wait_for_condition
from storage_harness import put_file, restart_peers, run_check, save_version, wait_until

FILE_COUNT, FILE_BYTES = 60, 100_000


def check_copies(fleet):
    admin, sites = fleet.servers[0], [fleet.servers[index::3] for index in range(3)]
    save_version(
        admin,
        "POST",
        "/v1/volumes",
        json.dumps({"name": "camp", "home": "site2"}),
        {"Content-Type": "application/json"},
    )
    for index in range(FILE_COUNT):
        put_file(
            sites[1][index % len(sites[1])], f"camp/{index}", os.urandom(FILE_BYTES)
        )
    assert (
        admin.run_cli("volume", "set", "camp", "--home", "site1", "--wait").returncode
        == 0
    )
    remote_servers = [server for server in fleet.servers if server not in sites[1]]

    def count_remote_copies():
        return int(sum(map(get_retained_bytes, remote_servers)) // FILE_BYTES)

    wait_for_condition(
        lambda: count_remote_copies() == FILE_COUNT,
        "each file has exactly one off-site copy",
    )
    restart_peers([max(remote_servers, key=get_retained_bytes)], loses_disk=True)
    wait_until(lambda: count_remote_copies() >= FILE_COUNT, 40)
    copy_count, problems = count_remote_copies(), list_problems(admin)
    return copy_count >= FILE_COUNT or bool(
        problems
    ), f"{copy_count} of {FILE_COUNT} files have an off-site copy; problems: {problems}"


run_check(check_copies, 15, 0, 'shard_count = 4\nrepair_delay = "5s"')
