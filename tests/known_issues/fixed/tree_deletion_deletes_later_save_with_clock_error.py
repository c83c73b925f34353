"""A tree deletion deletes a version that was saved after it began, if the writer's clock is wrong by some seconds.

Trigger: ben's clock is 20 s behind. ana's laptop is paused while her DELETE /v1/trees/job lists the tree, and ben overwrites a file.
Expected: that file is refused, and stays. With --control ben's clock is right. It needs Debian's faketime.
"""

import glob
import time

from api_harness import IS_CONTROL, build_target, read_response, run_case

DEPTH = 30


def check_case(drive):
    ana, ben = drive.peers["ana-laptop"], drive.peers["ben-laptop"]
    ben.kill_process()
    drive.environment |= {
        "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        "FAKETIME": "+0" if IS_CONTROL else "-20",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    ben.start_process()
    ben.wait_until_ready()
    paths = ["job/" + "d/" * depth + "points.csv" for depth in range(DEPTH)]
    etags = [ana.put_file(path, b"old").require_success().json["etag"] for path in paths]
    durations = []
    for _ in range(3):
        start_time = time.monotonic()
        ana.send_request("DELETE", build_target("trees", "job", dry_run="true")).require_success()
        durations.append(time.monotonic() - start_time)
    deletion = ana.begin_request("DELETE", build_target("trees", "job", timeout_ms=60000), timeout_seconds=120)
    time.sleep(min(durations) / 3)
    ana.pause_process()
    ben.put_file(paths[-1], b"ben's new work", etags[-1]).require_success()
    ana.resume_process()
    report = read_response(deletion).require_success().json
    result = ben.read_file(paths[-1])
    return result.is_success, f"{report['deleted_count']} deleted, {report['failed_count']} failed; ben's later save: {result.status}"


run_case(check_case)
