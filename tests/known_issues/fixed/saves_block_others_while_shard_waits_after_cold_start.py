"""Twelve saves of 5 MB to shards that wait for a missing server after a cold start block large saves to healthy shards.

Trigger: all 12 servers are killed, and 11 start again. A program sends 12 saves, with timeout_ms=40000, to waiting shards.
Expected: a save of 2 MB with timeout_ms=3000 to a healthy shard succeeds within 15 s. --control sends 11 saves.
"""

import os
import threading
import time

from operator_harness import IS_CONTROL, SITES, map_concurrently, require_true, run_case

DIRECTORY_COUNT = 30


def check_case(drive):
    drive.start_fleet(SITES * 4, drive_settings="shard_count = 16")
    (laptop,) = drive.laptops

    def save_file(index, name, size, timeout_ms):
        return laptop.save_file(f"d{index}/{name}", os.urandom(size), timeout_ms=timeout_ms)

    def save_in_each_directory(name, timeout_ms):
        return map_concurrently(lambda index: save_file(index, name, 100, timeout_ms), range(DIRECTORY_COUNT), 30)

    require_true(all(response.is_success for response in save_in_each_directory("first", 30000)), "a first save failed")
    # Neither the root directory's shard nor the roster may wait. At least 2 of 12 servers are acceptors of neither.
    for missing_server in drive.servers:
        for server in drive.servers:
            server.stop_process()
        for server in drive.servers:
            if server is not missing_server:
                server.start_process()
        time.sleep(7)
        responses = save_in_each_directory(f"probe-{missing_server.name}", 2500)
        healthy = [index for index, response in enumerate(responses) if response.is_success]
        stalled = [index for index, response in enumerate(responses) if not response.is_success]
        if healthy and stalled:
            break
    else:
        raise RuntimeError(f"no missing server left both healthy and waiting shards: {responses[0]}")
    require_true(save_file(healthy[0], "before", 2_000_000, 3000).is_success, "the save before the trigger failed")
    for index in range(11 if IS_CONTROL else 12):
        arguments = (stalled[index % len(stalled)], f"waiting{index}", 5_000_000, 40000)
        threading.Thread(target=save_file, args=arguments, daemon=True).start()
    time.sleep(4)
    start_time = time.monotonic()
    response = save_file(healthy[0], "during", 2_000_000, 3000)
    seconds = time.monotonic() - start_time
    return response.is_success and seconds < 15, f"a save with timeout_ms=3000 took {seconds:.1f} s: {response}"


run_case(check_case, 280)
