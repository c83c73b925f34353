"""Two servers of one site whose direct path is down do not communicate through a third server.

Trigger: in a drive of 4 servers at 2 sites, a firewall drops the UDP packets between the two servers of one site.
Expected: every server saves a small and an 8 MiB file. With --control the two servers are at different sites.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from api_harness import IS_CONTROL, build_server_specs, drop_packets, run_case


def list_failed_saves(server):
    return [
        f"{size} bytes on {server.name}"
        for size in (1000, 8 << 20)
        if not any(server.put_file(f"{server.name}-{size}-{index}", os.urandom(size)).is_success for index in range(2))
    ]


def check_case(drive):
    drop_packets([(drive.peers["perth-1"], drive.peers["kiruna-2" if IS_CONTROL else "perth-2"])])
    time.sleep(15)
    with ThreadPoolExecutor() as executor:
        failures = sum(executor.map(list_failed_saves, drive.servers), [])
    return not failures, f"saves that failed twice: {failures}"


run_case(check_case, specs=build_server_specs(perth=2, kiruna=2))
