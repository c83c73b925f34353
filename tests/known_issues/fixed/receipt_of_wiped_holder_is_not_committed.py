"""A laptop appends to a file while one of its 3 holders is down, so a slow replacement fetches the base version. Meanwhile
another holder, which has signed its receipt, loses its disk. When no server lists a problem, the two other holders lose theirs.

Expected: the append is readable afterwards, or was not acknowledged.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from replica_support import get_received_bytes, list_problems, wait_for_condition, wait_until_healthy
from storage_harness import put_file, restart_peers, run_check, set_download_limit, wait_until

# The base is not striped, and the append is too large for a fast commit.
BASE_BYTES, APPEND_BYTES = 4_000_000, 300_000
DOWNLOAD_LIMIT = 300_000


def check_append(fleet):
    writer, reader = fleet.laptops
    suffix = os.urandom(APPEND_BYTES)
    replicas = put_file(writer, "points.las", os.urandom(BASE_BYTES))["replicas"]
    stopped, wiped, _ = holders = [server for server in fleet.servers if server.name in replicas]
    slow_servers = [server for server in fleet.servers if server not in holders]
    # The writer may still be sending surplus copies of the base. The wipes delete those that have arrived.
    restart_peers([writer])
    for server in slow_servers:
        restart_peers([server], loses_disk=True)
        set_download_limit(server, DOWNLOAD_LIMIT)
    wait_until_healthy(fleet.servers)
    stored_bytes = [server.get_status()["stored_bytes"] for server in slow_servers]
    assert not any(stored_bytes), f"the servers that are no holders store {stored_bytes} bytes"

    stopped.kill()
    wait_for_condition(lambda: "servers_unreachable" in list_problems(writer), "the stop is noticed")
    with ThreadPoolExecutor() as executor:
        append = executor.submit(writer.request, "POST", "/v1/files/points.las", suffix)
        # A server that has received several times the appended bytes is fetching the base, so receipts were requested.
        wait_for_condition(lambda: max(map(get_received_bytes, slow_servers)) > 4 * APPEND_BYTES, "the base is fetched")
        wiped.kill()
        assert not append.done(), f"the append ended before the loss of the disk: {append.result()}"
        restart_peers([wiped], loses_disk=True)
        restart_peers([stopped])
    response = append.result()
    assert response.status != 0, response
    if response.status != 200:
        return True, f"the append was not acknowledged: {response}"

    wait_until_healthy(fleet.servers)
    replicas = response.parse_json()["replicas"]
    lost = [server for server in fleet.servers if server.name in replicas and server is not wiped][:2]
    restart_peers(lost, loses_disk=True)

    def read_suffix():
        return reader.request("GET", "/v1/files/points.las?consistency=latest", headers={"Range": f"bytes={BASE_BYTES}-"})

    is_readable = wait_until(lambda: read_suffix().body == suffix, 60) is not None
    return is_readable, f"after {[server.name for server in lost]} lost their disks, the read gives {read_suffix()}"


run_check(check_append, 6, 2, "shard_count = 4")
