"""A lease that the drive has reported as ended stays ended.

Trigger: Ana's lease of 2 s expires, and Ben's `GET /v1/leases` shows no holder. At once all servers lose power, and restart.
Expected: Ana's write under the old epoch gets `stale_lease`. With --control the servers run for 4 s more before the crash.
"""

import time

from api_harness import IS_CONTROL, run_case, wait_until


def check_case(drive):
    ana, ben = drive.peers["ana-laptop"], drive.peers["ben-laptop"]
    servers = [peer for peer in drive.peers.values() if peer.kind == "server"]
    epoch = ana.send_request("POST", "/v1/leases/job/plan.dwg?ttl_ms=2000", b"").require_success().json["lease_epoch"]
    wait_until(
        lambda: ben.send_request("GET", "/v1/leases/job/plan.dwg").require_success().json["holder"] is None,
        "the lease ends",
    )
    time.sleep(4 if IS_CONTROL else 0)
    for server in servers:
        server.process.kill()
    for server in servers:
        server.kill_process()
        server.start_process()
    for server in servers:
        server.wait_until_ready()
    response = ana.send_request("PUT", "/v1/files/job/plan.dwg", b"late", {"Meshdrive-Lease-Epoch": str(epoch)})
    return not response.is_success, f"the write under the expired lease: {response}"


run_case(check_case)
