"""A laptop that has listed the replacement of a pinned directory, and goes offline during its download, has neither.

Trigger: Ben swaps `maps` for a directory with a large `plan`. Ana lists `maps`, and then loses her servers.
Expected: `maps/plan` is readable offline. With --control she does not list it.
"""

import os
import time

from api_harness import IS_CONTROL, build_target, run_case, wait_until


def check_case(drive):
    ana, ben = drive.peers["ana-laptop"], drive.peers["ben-laptop"]

    def get_pin():
        return ana.send_request("GET", "/v1/pins").json["pins"][0]

    ben.put_file("maps/plan", b"old").require_success()
    ben.put_file("next/plan", os.urandom(20_000_000)).require_success()
    ana.send_request("PUT", build_target("pins", "maps")).require_success()
    wait_until(
        lambda: get_pin()["complete"] and get_pin()["local_bytes"] == 3,
        "the pin is complete",
    )
    ben.move_entry("maps", "previous").require_success()
    ben.move_entry("next", "maps").require_success()
    wait_until(
        lambda: get_pin()["total_bytes"] > 3, "the pin downloads the new directory"
    )
    if not IS_CONTROL:
        ana.list_names("maps")
    for peer in drive.peers.values():
        if peer is not ana:
            peer.kill_process()
    time.sleep(10)
    reply = ana.read_file("maps/plan", "offline")
    return reply.is_success, f"the offline read got {reply}"


run_case(check_case, peer_settings={"ana-laptop": 'download_limit = "500kB/s"'})
