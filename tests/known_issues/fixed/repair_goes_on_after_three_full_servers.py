"""A drive has 4 servers at each of 3 sites. A file's only holder at one site stops for good, and the 3 other servers of that site
have full disks. 6 servers at the other sites have space and no replica.

Expected: repair makes a third replica, so that the file is readable after its 2 other holders have crashed.
"""

import os

from replica_support import fill_disk, get_retained_bytes, move_servers_to_small_disks, wait_for_condition
from storage_harness import put_file, run_check, wait_until

FILE_BYTES = 3_000_000


def list_holders(servers):
    return [server for server in servers if get_retained_bytes(server) >= FILE_BYTES]


def check_repair(fleet):
    writer, reader = fleet.laptops
    move_servers_to_small_disks(fleet, 64)
    content = os.urandom(FILE_BYTES)
    put_file(writer, "survey.las", content)
    wait_for_condition(lambda: len(list_holders(fleet.servers)) == 3, "the surplus copies are released")
    sites = [fleet.servers[index::3] for index in range(3)]
    site_servers = next(servers for servers in sites if len(list_holders(servers)) == 1)
    (stopped,) = list_holders(site_servers)
    other_servers = [server for server in fleet.servers if server not in site_servers]
    other_holders = list_holders(other_servers)
    for server in site_servers:
        if server is not stopped:
            fill_disk(server)
    stopped.kill()
    if wait_until(lambda: len(list_holders(other_servers)) >= 3, 90) is None:
        return False, f"only {[server.name for server in list_holders(other_servers)]} have a replica"
    for server in other_holders:
        server.kill()
    is_readable = wait_until(lambda: reader.request("GET", "/v1/files/survey.las").body == content, 60) is not None
    return is_readable, f"repair made a third replica; readable after the 2 crashes: {is_readable}"


run_check(check_repair, 12, 2, 'shard_count = 4\nrepair_delay = "3s"')
