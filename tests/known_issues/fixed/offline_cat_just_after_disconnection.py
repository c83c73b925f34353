"""`cat --consistency offline` reads a pinned file if the link is lost while the pin downloads its next version.

Trigger: Ben saves a large version. All servers are paused during its download, and Ana reads the file at once.
Expected: the pinned version. With --control she reads 15 s later.
"""

import os
import time

from api_harness import IS_CONTROL, build_target, run_case, wait_until


def check_case(drive):
    ana, ben = drive.peers["ana-laptop"], drive.peers["ben-laptop"]

    def get_pin():
        return ana.send_request("GET", "/v1/pins").json["pins"][0]

    etag = ben.put_file("job/map", b"old").require_success().json["etag"]
    ana.send_request("PUT", build_target("pins", "job")).require_success()
    wait_until(
        lambda: get_pin()["complete"] and get_pin()["local_bytes"] == 3,
        "the pin is complete",
    )
    ben.put_file("job/map", os.urandom(3_000_000), etag).require_success()
    wait_until(lambda: not get_pin()["complete"], "the pin downloads version 2")
    for peer in drive.peers.values():
        if peer is not ana:
            peer.pause_process()
    time.sleep(15 if IS_CONTROL else 0)
    result = ana.run_cli("cat", "--consistency", "offline", "job/map")
    return result.returncode == 0, f"`cat` exits with {result.returncode}"


run_case(check_case, peer_settings={"ana-laptop": 'download_limit = "100kB/s"'})
