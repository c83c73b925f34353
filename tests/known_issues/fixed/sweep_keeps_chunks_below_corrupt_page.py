"""A file is striped over up to 6 servers: each chunk has 3 copies, and each holder has the index page. One bit of one copy of the page flips, and the
2 other holders of that server's chunks lose their disks. Before they return, the server collects an unrelated deleted file.

Expected: the file is readable after the 2 servers have returned, since each chunk had an intact copy.
"""

import os
import re

from replica_support import get_retained_bytes, wait_until_healthy
from storage_harness import MIB, put_file, restart_peers, run_check, save_version, wait_until

# Odd, so that the two groups of holders retain different amounts.
CHUNK_COUNT = 21
# Displaces the index page from the servers' memory caches.
UNRELATED_MIB = 128
RETENTION_SECONDS = 5
# Any format version, the height of the children, and their number.
PAGE_HEADER = re.compile(rb"[\x01-\x09]\x00" + re.escape(bytes([CHUNK_COUNT])))


def find_page_copies(server):
    """Returns (bytes, pack path, offset) of each sequence that begins like the file's index page."""
    packs = [(path, path.read_bytes()) for path in (server.directory / "state").rglob("*.pack*")]
    return [(pack[match.start() :][:64], path, match.start()) for path, pack in packs for match in PAGE_HEADER.finditer(pack)]


def check_file(fleet):
    writer, reader = fleet.laptops
    content = os.urandom(CHUNK_COUNT * MIB)
    put_file(writer, "survey.las", content)
    # A restart ends the upload's protection from eviction.
    restart_peers(fleet.servers)
    wait_until_healthy(fleet.servers)
    retained_mib = {server: get_retained_bytes(server) // MIB for server in fleet.servers}
    holders = sorted((server for server in fleet.servers if retained_mib[server]), key=retained_mib.get)
    # A server that is the only holder at its site has both groups of chunks.
    damaged, *crashed = [server for server in holders if retained_mib[server] > CHUNK_COUNT // 2]
    assert len(crashed) == 2 and retained_mib[damaged] < CHUNK_COUNT, f"retained MiB: {list(retained_mib.values())}"
    (page,) = set.intersection(*({copy[0] for copy in find_page_copies(server)} for server in holders))
    unrelated = put_file(writer, "scratch.bin", os.urandom(UNRELATED_MIB * MIB))

    for _, path, offset in (copy for copy in find_page_copies(damaged) if copy[0] == page):
        with open(path, "r+b") as pack_file:
            os.pwrite(pack_file.fileno(), bytes([page[40] ^ 1]), offset + 40)
    for server in crashed:
        server.kill()
    save_version(writer, "DELETE", "/v1/files/scratch.bin", headers={"If-Match": unrelated["etag"]})
    sweep_seconds = wait_until(lambda: get_retained_bytes(damaged) < CHUNK_COUNT * MIB, 120)
    assert sweep_seconds is not None, f"{damaged.name} has not collected the deleted file"
    restart_peers(crashed, loses_disk=True)

    def read_file():
        return reader.request("GET", "/v1/files/survey.las?consistency=latest")

    is_readable = wait_until(lambda: read_file().body == content, 40) is not None
    return is_readable, f"of {len(holders)} holders, {damaged.name} swept after {sweep_seconds} s; with all servers up, the read gives {read_file()}"


run_check(check_file, 6, 2, f'shard_count = 4\nretention = "{RETENTION_SECONDS}s"')
