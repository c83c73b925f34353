#!/usr/bin/env python3
"""An offline listing of a pinned directory has a changed and renamed file under neither name.

Trigger: a colleague overwrites job/old and renames it to job/new. The laptop loses its link while its pin downloads the content.
Expected: the listing has exactly one of the two names. With --control the laptop loses its link when the pin is complete.
"""

import os
import time

from api_harness import IS_CONTROL, build_target, drop_packets, run_case, wait_until

NEW_BYTES = 4_000_000


def check_case(drive):
    laptop, writer = drive.peers["ana-laptop"], drive.peers["kiruna-1"]

    def get_pin():
        return laptop.send_request("GET", "/v1/pins").require_success().json["pins"][0]

    etag = writer.put_file("job/old", b"pinned").require_success().json["etag"]
    laptop.send_request("PUT", build_target("pins", "job")).require_success()
    wait_until(
        lambda: get_pin()["local_bytes"] and get_pin()["complete"],
        "the pin is complete",
        60,
    )
    writer.put_file("job/old", os.urandom(NEW_BYTES), etag).require_success()
    writer.move_entry("job/old", "job/new").require_success()
    wait_until(
        lambda: get_pin()["total_bytes"] >= NEW_BYTES, "the pin has the new size", 60
    )
    if IS_CONTROL:
        wait_until(lambda: get_pin()["complete"], "the pin is complete again", 120)
    time.sleep(3)  # The pin's status does not show when the move has arrived.
    drop_packets(
        [(laptop, peer) for peer in drive.peers.values() if peer is not laptop]
    )
    time.sleep(8)  # Until the holders are no longer live.
    names, response = (
        laptop.list_names("job", "offline"),
        laptop.read_file("job/old", "offline"),
    )
    return names in (
        ["old"],
        ["new"],
    ), f"the offline listing has {names}; a read of job/old returns {response}"


run_case(check_case, peer_settings={"ana-laptop": 'download_limit = "200kB/s"'})
