"""A file that is striped over 12 servers is truncated to 2 chunks, so the stripes of half of its holders are empty. Those stop.

Expected: a laptop reads the file, since all 3 copies of each chunk are reachable.
"""

import json
import os

from replica_support import get_retained_bytes, list_problems, wait_for_condition, wait_until_healthy
from storage_harness import MIB, put_file, run_check, save_version


def check_read(fleet):
    writer, reader = fleet.laptops
    wait_until_healthy(fleet.peers)
    content = os.urandom(8 * MIB)
    base = put_file(writer, "scan.las", content)
    edit = json.dumps({"ranges": [], "size": 2 * MIB}) + "\n"
    replicas = save_version(writer, "POST", "/v1/edits/scan.las", edit, {"If-Match": base["etag"]})["replicas"]
    writer.kill()
    assert reader.request("HEAD", "/v1/files/scan.las?min_version=2").status == 200
    wait_for_condition(lambda: sum(map(get_retained_bytes, fleet.servers)) < 7 * MIB, "version 1 is collected")
    empty_servers = [server for server in fleet.servers if get_retained_bytes(server) < MIB]
    assert any(server.name in replicas for server in empty_servers), f"each of {replicas} has a chunk"
    for server in empty_servers:
        server.kill()
    wait_for_condition(lambda: "servers_unreachable" in list_problems(reader), "the stops are noticed")
    response = reader.request("GET", "/v1/files/scan.las")
    return response.body == content[: 2 * MIB], f"without {[server.name for server in empty_servers]} the read gives {response}"


run_check(check_read, 12, 2, 'shard_count = 4\nretention = "2s"')
