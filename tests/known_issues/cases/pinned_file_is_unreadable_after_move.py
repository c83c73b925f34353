"""A laptop that goes offline during the download of a pinned file's successor has no version of it.

Triggers: Ben moves `directory/cad` out of the pin and saves a new `directory/cad/plan`. He moves `first/plan` to another
pin and overwrites it. He renames `early/plan` and overwrites it, and Ana reads it just after the servers have stopped.
Expected: each file is readable offline under one of its names. With --control he only overwrites the files.
"""

import os
import time

from api_harness import IS_CONTROL, build_target, run_case, wait_until

NAMES = [("directory/cad/plan",) * 2, ("first/plan", "second/plan"), ("early/plan", "early/final")]


def check_case(drive):
    ana, ben = drive.peers["ana-laptop"], drive.peers["ben-laptop"]
    for old_path, _ in NAMES:
        ben.put_file(old_path, b"old").require_success()
    for path in ("directory", "first", "second", "early"):
        ana.send_request("PUT", build_target("pins", path)).require_success()

    def count_pinned_bytes():
        return sum(pin["local_bytes"] for pin in ana.send_request("GET", "/v1/pins").json["pins"] if pin["complete"])

    wait_until(lambda: count_pinned_bytes() == 3 * len(NAMES), "the pins are complete")
    if not IS_CONTROL:
        ben.move_entry("directory/cad", "backup").require_success()
        ben.send_request("PUT", build_target("dirs", "directory/cad")).require_success()
        time.sleep(3)
    ana.kill_process()
    for old_path, new_path in NAMES:
        path = old_path if IS_CONTROL else new_path
        if path != old_path:
            ben.move_entry(old_path, path).require_success()
        ben.put_file(path, os.urandom(20_000_000), ben.get_info(path).json.get("etag")).require_success()
    ana.start_process()
    ana.wait_until_ready()
    time.sleep(4)
    for peer in drive.peers.values():
        if peer is not ana:
            peer.kill_process()
    ana.read_file("early/plan", "offline", timeout_ms=500)
    time.sleep(10)
    unreadable = [paths for paths in NAMES if not any(ana.read_file(path, "offline").is_success for path in paths)]
    return not unreadable, f"unreadable offline: {unreadable}"


run_case(check_case, peer_settings={"ana-laptop": 'download_limit = "500kB/s"'})
