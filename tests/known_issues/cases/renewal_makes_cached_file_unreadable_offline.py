"""A lease renewal raises the read watermark to a version whose content the laptop lacks, so its cached version is refused offline.

Trigger: a laptop saves a file and holds its lease. Another peer of the member saves under that lease. The laptop renews, and loses its link.
Expected: an `offline` read returns one of the two versions. With --control the laptop does not renew.
"""

import os
import time

from api_harness import DEFAULT_LAPTOPS, DEFAULT_SERVERS, IS_CONTROL, PeerSpec, build_target, drop_packets, run_case

PATH = "job/plan.dwg"


def check_case(drive):
    laptop, sibling = drive.peers["ana-laptop"], drive.peers["ana-desktop"]
    contents = [b"first", os.urandom(100_000)]
    etag = laptop.put_file(PATH, contents[0]).require_success().json["etag"]
    grant = laptop.send_request("POST", build_target("leases", PATH, ttl_ms=600000), b"").require_success().json
    headers = {"Meshdrive-Lease-Epoch": str(grant["lease_epoch"])}
    sibling.send_request("PUT", build_target("files", PATH), contents[1], headers | {"If-Match": etag}).require_success()
    time.sleep(1)
    if not IS_CONTROL:
        laptop.send_request("PUT", build_target("leases", PATH), b"", headers).require_success()
    time.sleep(2)
    drop_packets([(laptop, peer) for peer in drive.peers.values() if peer is not laptop])
    time.sleep(8)
    response = laptop.read_file(PATH, "offline", timeout_ms=2000)
    return response.is_success and response.body in contents, f"the offline read got {response}"


run_case(check_case, specs=DEFAULT_SERVERS + DEFAULT_LAPTOPS + [PeerSpec("ana-desktop", "ana", "calama", "laptop")])
