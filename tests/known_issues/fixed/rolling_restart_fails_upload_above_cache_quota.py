"""A rolling restart fails an upload that is larger than the caches, because a restarted holder evicts what it has received.

Trigger: every peer has a cache of 1 MiB, and the servers restart in turn while a laptop uploads 30 MB.
Expected: the upload is saved. With --control the caches have their default size.
"""

import os
import signal

from operator_harness import IS_CONTROL, run_case

PART_BYTES = 4_000_000


def check_case(drive):
    drive.start_fleet(drive_settings="shard_count = 16", peer_settings="" if IS_CONTROL else 'cache_quota = "1MiB"')
    (laptop,) = drive.laptops

    def generate_body():
        yield os.urandom(2 * PART_BYTES)
        for server in drive.servers:
            server.stop_process(signal.SIGTERM)
            yield os.urandom(PART_BYTES)
            drive.start_peers([server])

    response = laptop.save_file("scan", generate_body(), timeout_ms=30_000)
    return response.is_success, f"the upload got {response}"


run_case(check_case, 240)
