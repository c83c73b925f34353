#!/usr/bin/env python3
"""The pages of a listing of a pinned directory show the parts of one file set in two versions.

Trigger: the first page is read while the pin downloads a new state of the set, and the second when it is complete.
The listing has `consistency=offline` or `prefer_pinned=true`.
Expected: all parts have one version. With --control the first page is read when the pin is complete.
"""

import json
import os

from api_harness import IS_CONTROL, build_target, run_case, wait_until

PART_COUNT = 4
PART_BYTES = 1_000_000


def check_case(drive):
    laptop, writer = drive.peers["ana-laptop"], drive.peers["kiruna-1"]
    etags = [None] * PART_COUNT

    def save_file_set(size):
        headers = [
            {"path": f"job/part{index}", "size": size, "base_etag": etag}
            for index, etag in enumerate(etags)
        ]
        body = b"".join(
            json.dumps(header).encode() + b"\n" + os.urandom(size) for header in headers
        )
        versions = (
            writer.send_request("POST", "/v1/file-sets", body)
            .require_success()
            .json["versions"]
        )
        etags[:] = [version["etag"] for version in versions]

    def wait_for_pin(size, is_complete):
        def has_state():
            pin = (
                laptop.send_request("GET", "/v1/pins").require_success().json["pins"][0]
            )
            return pin["total_bytes"] == size * PART_COUNT and (
                pin["complete"] or not is_complete
            )

        wait_until(has_state, f"the pin has parts of {size} bytes", 90)

    def read_page(**parameters):
        target = build_target("dirs", "job", timeout_ms=50_000, **parameters)
        return laptop.send_request("GET", target).require_success().json

    save_file_set(10)
    laptop.send_request("PUT", build_target("pins", "job")).require_success()
    wait_for_pin(10, is_complete=True)
    results = {}
    for index, (name, value) in enumerate(
        [("consistency", "offline"), ("prefer_pinned", "true")]
    ):
        size = PART_BYTES + index
        save_file_set(size)
        wait_for_pin(size, is_complete=IS_CONTROL)
        first_page = read_page(limit=PART_COUNT // 2, **{name: value})
        wait_for_pin(size, is_complete=True)
        second_page = read_page(cursor=first_page["next_cursor"], **{name: value})
        results[f"{name}={value}"] = [
            entry["version"] for entry in first_page["entries"] + second_page["entries"]
        ]
    return all(
        len(set(versions)) == 1 for versions in results.values()
    ), f"versions of the parts: {results}"


run_case(check_case, peer_settings={"ana-laptop": 'download_limit = "500kB/s"'})
