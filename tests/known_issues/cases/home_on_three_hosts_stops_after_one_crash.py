"""A home with 6 servers on 3 hosts has 3 acceptors, so the crash of one stops its saves until `repair_delay` has passed.

Expected: a save succeeds within 20 s.
"""

from api_harness import Drive, PeerSpec, build_server_specs, holds_within, run_case
from home_support import create_home

SERVERS = build_server_specs(hq=2, camp=6)
LAPTOP = PeerSpec("ana-laptop", "ana", "camp", "laptop")


def check_save(drive: Drive) -> tuple[bool, str]:
    ana = drive.peers[LAPTOP.name]
    create_home(drive, "camp")
    acceptors = drive.servers[0].send_request("GET", "/v1/volumes").require_success().json["volumes"][0]["servers"]
    drive.peers[acceptors[0]].kill_process()
    is_saved = holds_within(lambda: ana.put_file("camp/plan", b"plan", key="plan").is_success, 20)
    return is_saved, f"the acceptors were {acceptors}; saved: {is_saved}"


HOST_SETTINGS = {spec.name: f'host = "host-{index // 2}"' for index, spec in enumerate(SERVERS)}
run_case(check_save, specs=[*SERVERS, LAPTOP], peer_settings=HOST_SETTINGS)
