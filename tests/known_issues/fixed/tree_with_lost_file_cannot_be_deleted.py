"""A tree with a file that `recover` has listed as lost can be deleted.

Trigger: a home's site is destroyed before a large file has its off-site copy. The admin runs `recover`.
Expected: `rm -r` and `DELETE /v1/trees` of such a directory succeed. With --control the file has its off-site copy.
"""

import os
import subprocess

from api_harness import IS_CONTROL, Drive, PeerSpec, build_server_specs, holds_within, run_case
from home_support import create_home, get_home_status, kill_site, limit_uplink, wait_for_off_site_copies

LAPTOPS = [PeerSpec("ana-laptop", "ana", "camp", "laptop"), PeerSpec("ben-laptop", "ben", "hq", "laptop")]


def check_deletion(drive: Drive) -> tuple[bool, str]:
    admin, (ana, ben) = drive.servers[0], (drive.peers[spec.name] for spec in LAPTOPS)
    create_home(drive, "camp")
    if not IS_CONTROL:
        limit_uplink(drive, "camp")
    for name in ("job", "other-job"):
        ana.put_file(f"camp/{name}/scan", os.urandom(10_000_000)).require_success()
    holds_within(lambda: get_home_status(admin).get("single_site_bytes") or IS_CONTROL, 20)
    if IS_CONTROL:
        wait_for_off_site_copies(drive)
    kill_site(drive, "camp")
    lost_names = [server.name for server in drive.servers if server.site == "camp"]
    holds_within(lambda: get_home_status(admin).get("cut_off"), 40)
    try:
        recovery = admin.run_cli("recover", "--lost", *lost_names, timeout=80)
        if recovery.returncode != 0 or ("lost: camp/job/scan" in recovery.stdout + recovery.stderr) == IS_CONTROL:
            return False, f"the trigger was not reached: {recovery}"
        result = ben.run_cli("rm", "-r", "camp/job", timeout=80)
    except subprocess.TimeoutExpired as error:
        return False, str(error)
    report = ben.send_request("DELETE", "/v1/trees/camp/other-job").require_success().json
    entries = ben.send_request("GET", "/v1/dirs/camp?consistency=latest").require_success().json["entries"]
    return result.returncode == 0 and [entry["name"] for entry in entries] == ["first"], f"rm -r exited with {result.returncode}: {result.stderr!r}; {report}; {entries}"


run_case(check_deletion, 285, specs=build_server_specs(hq=3, lab=3, camp=3) + LAPTOPS, fleet_settings="shard_count = 8")
