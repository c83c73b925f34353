"""A server whose database is missing discards its intact pack files.

Trigger: state/metadata.sqlite of 1 of 6 servers is deleted while that server is stopped.
Expected: after its restart the servers download at most a quarter of the size of its packs. With --control nothing is deleted.
"""

import os
import time

from api_harness import IS_CONTROL, holds_within, run_case


def count_received_bytes(peers):
    metrics = b"\n".join(peer.send_request("GET", "/metrics").require_success().body for peer in peers)
    return sum(
        float(line.split()[-1]) for line in metrics.splitlines() if line.startswith(b"meshdrive_chunk_received_bytes")
    )


def measure_pack_bytes(peer):
    return sum(path.stat().st_blocks * 512 for path in peer.data_directory.rglob("*.pack*"))


def check_case(drive):
    writer = drive.peers["ana-laptop"]
    for index in range(6):
        writer.put_file(f"scans/f{index}", os.urandom(5 << 20)).require_success()
    writer.kill_process()
    server = max(drive.servers, key=measure_pack_bytes)
    server.process.terminate()
    server.process.wait()
    pack_bytes = measure_pack_bytes(server)
    if not pack_bytes:
        raise RuntimeError(f"{server.name} has no pack files")
    initial_bytes = count_received_bytes(peer for peer in drive.servers if peer is not server)
    if not IS_CONTROL:
        (server.data_directory / "state/metadata.sqlite").unlink()
    server.start_process()
    server.wait_until_ready()
    holds_within(lambda: time.sleep(1) or count_received_bytes(drive.servers) - initial_bytes > pack_bytes / 4, 60)
    received_bytes = count_received_bytes(drive.servers) - initial_bytes
    return (
        received_bytes <= pack_bytes / 4,
        f"intact packs: {pack_bytes / 1e6:.0f} MB; downloaded: {received_bytes / 1e6:.0f} MB",
    )


run_case(check_case)
