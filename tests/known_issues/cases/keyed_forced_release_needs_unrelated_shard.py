"""A forced release with an Idempotency-Key fails while an unrelated shard has no quorum, although the file's shard has one.

Trigger: 3 of 8 servers are paused, which are a majority of the shard of the internal directory.
Expected: a file whose lease can be acquired can also be released by force with a key. With --control the call has no key.
"""

import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor

from api_harness import IS_CONTROL, build_server_specs, build_target, run_case

PATHS = [f"d{index}/plan" for index in range(12)]


def check_case(drive):
    for path in PATHS:
        drive.servers[0].put_file(path, b"1").require_success()
    triples, release_count = list(itertools.combinations(drive.servers, 3)), 0
    for attempt, paused_servers in enumerate(random.sample(triples, 30)):
        admin = next(server for server in drive.servers if server not in paused_servers)

        def acquire_lease(path):
            return admin.send_request("POST", build_target("leases", path, ttl_ms=4000, timeout_ms=1000), b"")

        for server in paused_servers:
            server.pause_process()
        with ThreadPoolExecutor(len(PATHS)) as pool:
            leased_paths = [path for path, grant in zip(PATHS, pool.map(acquire_lease, PATHS)) if grant.is_success]
        for path in leased_paths[:1]:
            target = build_target("leases", path, force="true", timeout_ms=2000)
            response = admin.send_request("DELETE", target, None, {"Idempotency-Key": None if IS_CONTROL else f"key-{attempt}"})
            if not response.is_success:
                keyed_save = admin.put_file(f"{path}-new", b"1", key="save")
                return False, f"with a key: {response}; without: {admin.send_request('DELETE', target)}; a keyed save: {keyed_save}"
            release_count += 1
        for server in paused_servers:
            server.resume_process()
        time.sleep(3)
    return release_count > 0, f"{release_count} forced releases succeeded"


run_case(check_case, specs=build_server_specs(perth=3, kiruna=3, calama=2))
