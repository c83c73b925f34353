#!/usr/bin/env python3
"""Offline, a pinned directory has the part that a file set has added, beside the old version of the part that it has replaced.

Trigger: a user lists the directory while the pin downloads the set, and the laptop then loses its link.
Expected: both parts are old, or both are new. With --control nobody lists the directory before the outage.
"""

import json
import os
import time

from api_harness import IS_CONTROL, build_target, drop_packets, run_case, wait_until

NEW_BYTES = 4_000_000


def check_case(drive):
    laptop, writer = drive.peers["ana-laptop"], drive.peers["kiruna-1"]

    def get_pin():
        return laptop.send_request("GET", "/v1/pins").require_success().json["pins"][0]

    etag = writer.put_file("job/replaced", b"old").require_success().json["etag"]
    laptop.send_request("PUT", build_target("pins", "job")).require_success()
    wait_until(
        lambda: get_pin()["local_bytes"] and get_pin()["complete"],
        "the pin is complete",
        60,
    )
    parts = [("job/replaced", os.urandom(NEW_BYTES), etag), ("job/added", b"new", None)]
    body = b"".join(
        json.dumps(
            {"path": path, "size": len(content), "base_etag": base_etag}
        ).encode()
        + b"\n"
        + content
        for path, content, base_etag in parts
    )
    writer.send_request("POST", "/v1/file-sets", body).require_success()
    wait_until(
        lambda: get_pin()["total_bytes"] > NEW_BYTES, "the pin has the new size", 60
    )
    if not IS_CONTROL:
        wait_until(
            lambda: "added" in (laptop.list_names("job", "local") or []),
            "the added part is listed",
            60,
        )
    time.sleep(3)  # The pin fetches the small part.
    drop_packets(
        [(laptop, peer) for peer in drive.peers.values() if peer is not laptop]
    )
    time.sleep(8)  # Until the holders are no longer live.
    replaced, added = (
        laptop.read_file(f"job/{name}", "offline", timeout_ms=3000)
        for name in ("replaced", "added")
    )
    return not (
        replaced.body == b"old" and added.is_success
    ), f"job/replaced: {replaced}; job/added: {added}"


run_case(check_case, peer_settings={"ana-laptop": 'download_limit = "200kB/s"'})
