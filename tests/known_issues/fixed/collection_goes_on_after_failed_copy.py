"""A server's disk becomes full while it copies replicas, so other servers make the copies. The disk gets space again, and a client reads the
first bytes of those files through this server. Other files are then saved and deleted.

Expected: the server frees the deleted files.
"""

import os

from replica_support import (
    fill_disk,
    get_received_bytes,
    get_retained_bytes,
    list_problems,
    move_servers_to_small_disks,
    wait_for_condition,
    wait_until_healthy,
)
from storage_harness import MIB, put_file, restart_peers, run_check, save_version, set_download_limit, wait_until

# At a chunk size of 4096, each tree has two levels of index pages.
COPIED_FILE_COUNT, COPIED_FILE_BYTES = 8, 2_000_000
DELETED_FILE_COUNT, DELETED_FILE_BYTES = 40, 1_000_000


def check_collection(fleet):
    laptop, server, site_neighbor = fleet.laptops[0], fleet.servers[0], fleet.servers[3]
    move_servers_to_small_disks(fleet, 300)
    server.kill()
    paths = [put_file(laptop, f"survey-{index}.las", os.urandom(COPIED_FILE_BYTES))["path"] for index in range(COPIED_FILE_COUNT)]
    config_path = server.directory / "config.toml"
    unlimited_config = config_path.read_text()
    set_download_limit(server, 100_000)
    site_neighbor.kill()
    wait_for_condition(lambda: get_received_bytes(server) > 50_000, "a copy has begun")
    fill_disk(server)
    assert get_retained_bytes(server) < COPIED_FILE_BYTES, "a copy ended before the disk was full"
    config_path.write_text(unlimited_config)
    other_servers = [other for other in fleet.servers if other not in (server, site_neighbor)]
    expected_problems = {"servers_unreachable", "disk_full"}
    wait_for_condition(lambda: all(list_problems(other) == expected_problems for other in other_servers), "repair is done")
    (server.directory / "state/filler").unlink()
    restart_peers([site_neighbor])
    wait_until_healthy(fleet.servers)
    for path in paths:
        response = server.request("GET", f"/v1/files/{path}", headers={"Range": "bytes=0-99"})
        assert response.status == 206, response

    earlier_bytes = get_retained_bytes(server)
    versions = [put_file(laptop, f"scratch/{index}", os.urandom(DELETED_FILE_BYTES)) for index in range(DELETED_FILE_COUNT)]
    wait_for_condition(lambda: get_retained_bytes(server) > earlier_bytes + 8 * MIB, "the server retains the new files")
    for version in versions:
        save_version(laptop, "DELETE", f"/v1/files/{version['path']}", headers={"If-Match": version["etag"]})

    def count_retained_bytes():
        return sum(map(get_retained_bytes, fleet.servers))

    # Rebalancing may move the kept files, so only the sum over all servers is known.
    max_bytes = 3 * COPIED_FILE_COUNT * COPIED_FILE_BYTES + 7 * MIB
    is_freed = wait_until(lambda: count_retained_bytes() < max_bytes, 90) is not None
    return is_freed, f"the servers retain {count_retained_bytes():.0f} bytes, expected fewer than {max_bytes}"


run_check(check_collection, 6, 1, 'shard_count = 4\nchunk_size = 4096\nretention = "5s"\nrepair_delay = "3s"')
