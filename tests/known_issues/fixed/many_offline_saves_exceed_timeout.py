"""On a laptop without servers, saves beyond about 100 wait for the memory of earlier ones, whatever their timeout.

Trigger: 400 concurrent saves of 5 MB with timeout_ms=6000, while all servers are stopped.
Expected: each fails within 3 timeouts. --control sends 96 saves.
"""

import os
import time

from operator_harness import IS_CONTROL, map_concurrently, require_true, run_case

TIMEOUT_SECONDS = 6


def check_case(drive):
    drive.start_fleet(drive_settings="shard_count = 16")
    (laptop,), content, save_count = drive.laptops, os.urandom(5_000_000), 96 if IS_CONTROL else 400
    require_true(laptop.save_file("job/first", b"1").is_success, "the first save failed")
    for server in drive.servers:
        server.stop_process()
    time.sleep(8)

    def time_save(index):
        start_time = time.monotonic()
        laptop.save_file(f"job/scan-{index}", content, timeout_ms=TIMEOUT_SECONDS * 1000)
        return time.monotonic() - start_time

    seconds = max(map_concurrently(time_save, range(save_count), save_count))
    return seconds < 3 * TIMEOUT_SECONDS, f"the last of {save_count} saves failed after {seconds:.1f} s"


run_case(check_case, 200)
