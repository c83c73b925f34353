"""The metadata records of overwritten versions are collected on servers that have `min_record_lifetime`.

Trigger: one small file is overwritten 1,000 times in a drive with a retention of 1 s. The servers have no room to cache
the expired content, whose index would count too.
Expected: 60 s later the servers' databases keep at most 200 bytes for each overwrite, in total.
"""

import contextlib
import sqlite3
import time

from api_harness import DEFAULT_SERVERS, run_case

OVERWRITE_COUNT = 1000


def measure_row_bytes(server):
    """Stops `server`, and returns the size of the keys and values in its database."""
    server.process.terminate()
    server.process.wait()
    with contextlib.closing(sqlite3.connect(server.data_directory / "state/metadata.sqlite")) as connection:
        return connection.execute("select total(length(key) + length(value)) from entries").fetchone()[0]


def check_case(drive):
    writer = drive.peers["ana-laptop"]
    etag = writer.put_file("job/status.txt", b"0").require_success().json["etag"]
    initial_bytes = sum(map(measure_row_bytes, drive.servers))
    for server in drive.servers:
        server.start_process()
    for peer in drive.peers.values():
        peer.wait_until_ready()
    for index in range(OVERWRITE_COUNT):
        etag = writer.put_file("job/status.txt", str(index).encode(), etag).require_success().json["etag"]
    time.sleep(60)
    bytes_per_overwrite = (sum(map(measure_row_bytes, drive.servers)) - initial_bytes) / OVERWRITE_COUNT
    return bytes_per_overwrite <= 200, f"the servers keep {bytes_per_overwrite:.0f} bytes for each overwrite"


peer_settings = {server.name: 'cache_quota = "1KB"' for server in DEFAULT_SERVERS}
run_case(
    check_case,
    fleet_settings='retention = "1s"',
    peer_settings=peer_settings,
    config_settings='min_record_lifetime = "30s"',
)
