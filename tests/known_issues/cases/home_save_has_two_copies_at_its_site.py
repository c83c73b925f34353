"""A save at a home's site returns with fewer than 3 copies there, while two of its 4 servers pause for a moment.

Trigger: in each round 2 servers are paused for 1 s, far below the 4 s after which a server is not live.
Expected: each reply names 3 replicas at the site. With --control no server is paused.
"""

import os
import threading
import time

from api_harness import IS_CONTROL, Drive, PeerSpec, build_server_specs, run_case
from home_support import create_home

ROUND_COUNT, PAUSE_SECONDS = 6, 1


def check_replicas(drive: Drive) -> tuple[bool, str]:
    ana, home_servers = drive.peers["ana-laptop"], [server for server in drive.servers if server.site == "camp"]
    create_home(drive, "camp")
    for round_index in range(ROUND_COUNT):
        time.sleep(2)
        paused_servers = [] if IS_CONTROL else home_servers[round_index % 3 :][:2]
        for server in paused_servers:
            server.pause_process()
        timers = [threading.Timer(PAUSE_SECONDS, server.resume_process) for server in paused_servers]
        for timer in timers:
            timer.start()
        deadline, responses = time.monotonic() + PAUSE_SECONDS + 1, []
        while time.monotonic() < deadline:
            responses.append(ana.put_file(f"camp/{round_index}-{len(responses)}", os.urandom(140_000)))
            time.sleep(0.05)
        for timer in timers:
            timer.join()
        for response in responses:
            if response.is_success and sum(name.startswith("camp") for name in response.json["replicas"]) < 3:
                return False, f"a save of round {round_index} has the replicas {response.json['replicas']}"
    return True, "each save has 3 replicas at the site"


run_case(
    check_replicas,
    280,
    specs=[*build_server_specs(hq=2, lab=2, camp=4), PeerSpec("ana-laptop", "ana", "camp", "laptop")],
)
