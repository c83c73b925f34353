"""In a home's outage, other sites cannot read a version that they have, if they have only the record of a later one.

Trigger: version 1 has its off-site copy. A large version 2 is saved on a slow uplink, and the site then fails.
Expected: a laptop at another site reads version 1 in some way. With --control there is no version 2.
"""

import os

from api_harness import IS_CONTROL, Drive, PeerSpec, build_server_specs, holds_within, run_case
from home_support import create_home, get_home_status, kill_site, limit_uplink, wait_for_off_site_copies

FIRST_CONTENT = b"version 1 of the plan"
LAPTOPS = [PeerSpec("ana-laptop", "ana", "camp", "laptop"), PeerSpec("ben-laptop", "ben", "hq", "laptop")]


def check_remote_reads(drive: Drive) -> tuple[bool, str]:
    ana, ben = (drive.peers[spec.name] for spec in LAPTOPS)
    create_home(drive, "camp")
    etag = ana.put_file("camp/plan", FIRST_CONTENT).require_success().json["etag"]
    wait_for_off_site_copies(drive)
    limit_uplink(drive, "camp")
    if not IS_CONTROL:
        ana.put_file("camp/plan", os.urandom(5_000_000), etag).require_success()
        holds_within(lambda: get_home_status(drive.servers[0]).get("single_site_bytes"), 20)
        holds_within(lambda: ben.get_info("camp/plan", "local").json.get("version") == 2, 20)
    kill_site(drive, "camp")
    holds_within(lambda: get_home_status(ben).get("cut_off"), 40)
    responses = [
        ben.read_file("camp/plan", consistency, version=version, timeout_ms=3000)
        for consistency in ("local", "offline")
        for version in (None, 1)
    ]
    return any(response.body == FIRST_CONTENT for response in responses), "; ".join(map(str, responses))


run_case(check_remote_reads, 280, specs=build_server_specs(hq=3, lab=3, camp=4) + LAPTOPS)
