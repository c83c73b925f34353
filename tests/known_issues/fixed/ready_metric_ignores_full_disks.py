"""`meshdrive_ready` stays 1 while the status is not ready, because the disks of all servers are full.

Trigger: the disk of each server is filled.
Expected: the metric is 0 within 10 s after the status has `"ready": false`. With --control 4 servers stop instead.
"""

import os

from replica_support import fill_disk, list_problems, move_servers_to_small_disks
from storage_harness import IS_CONTROL, Fleet, run_check, wait_until


def check_metric(fleet: Fleet) -> tuple[bool, str]:
    laptop = fleet.laptops[0]
    move_servers_to_small_disks(fleet, 60)
    for server in fleet.servers[2:] if IS_CONTROL else []:
        server.kill()
    for server in [] if IS_CONTROL else fleet.servers:
        fill_disk(server)

    def is_saving_refused() -> bool:
        laptop.request("PUT", f"/v1/files/{os.urandom(8).hex()}?timeout_ms=3000", os.urandom(900_000))
        return not laptop.get_status()["ready"]

    def is_metric_zero() -> bool:
        return b"meshdrive_ready 0" in laptop.request("GET", "/metrics").body

    if wait_until(is_saving_refused, 60) is None:
        return True, "the status stays ready"
    is_correct = wait_until(is_metric_zero, 10) is not None or laptop.get_status()["ready"]
    return is_correct, f"the problems are {list_problems(laptop)}; meshdrive_ready is 0: {is_metric_zero()}"


run_check(check_metric, 6, 1, "shard_count = 8")
