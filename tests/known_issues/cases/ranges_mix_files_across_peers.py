"""Ranges that name only `version=N` mix two files if the client changes peers.

Trigger: between two ranges of version 1, a colleague replaces the file's directory and the reader goes on at another peer.
Expected: the second range has the first file's bytes, or is refused. With --control it stays at one peer.
"""

from api_harness import IS_CONTROL, run_case, wait_until

TARGET = "/v1/files/current/map.tif?version=1"


def check_case(drive):
    ana, ben = drive.peers["ana-laptop"], drive.peers["ben-laptop"]
    ben.put_file("current/map.tif", b"A" * 20).require_success()
    new_etag = ben.put_file("next/map.tif", b"B" * 20).require_success().json["etag"]
    ana.get_etag("current/map.tif")
    first = ana.send_request("GET", TARGET, None, {"Range": "bytes=0-9"}).require_success()
    ben.move_entry("current", "previous").require_success()
    ben.move_entry("next", "current").require_success()
    peer = ana if IS_CONTROL else ben
    wait_until(
        lambda: peer.get_info("current/map.tif", "local").json.get("etag") == new_etag, "the reader sees the new file"
    )
    second = peer.send_request("GET", TARGET, None, {"Range": "bytes=10-19"})
    return not second.is_success or second.body == first.body, f"first range: {first}; second range: {second}"


run_case(check_case)
