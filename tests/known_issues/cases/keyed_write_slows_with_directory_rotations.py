"""Saves below a directory name that was rotated many times cost one commit for each past rotation.

Trigger: `mkdir staging; mv staging job-N` is repeated ROTATION_COUNT times, with no fault.
Then `meshdrive put -r` saves FILE_COUNT small files with new names in `staging`.
Expected: it exits with 0 and costs the servers at most 10 times the CPU time of the same command for another directory.
With --control each rotation uses another source name.
"""

import json
import os
import subprocess
import time

from api_harness import IS_CONTROL, run_case

ROTATION_COUNT = 365
FILE_COUNT = 50


def get_server_cpu_seconds(drive):
    fields = [
        open(f"/proc/{peer.process.pid}/stat").read().split() for peer in drive.peers.values() if peer.kind == "server"
    ]
    return sum(int(row[13]) + int(row[14]) for row in fields) / os.sysconf("SC_CLK_TCK")


def measure_upload(drive, peer, source, destination):
    start_time, start_cpu = time.monotonic(), get_server_cpu_seconds(drive)
    try:
        result = peer.run_cli("put", "-r", source, destination, timeout=150)
        exit_code, errors = result.returncode, result.stderr[-500:]
    except subprocess.TimeoutExpired:
        exit_code, errors = None, "no exit within 150 s"
    seconds, cpu_seconds = time.monotonic() - start_time, get_server_cpu_seconds(drive) - start_cpu
    saved_count = len(peer.list_names(destination) or [])
    print(
        f"put -r to {destination}: exit code {exit_code}, {seconds:.1f} s, {cpu_seconds:.1f} server CPU seconds, "
        f"{saved_count} of {FILE_COUNT} files; {errors}",
        flush=True,
    )
    return exit_code, cpu_seconds


def check_case(drive):
    ana = drive.peers["ana-laptop"]
    for index in range(ROTATION_COUNT):
        name = f"staging-{index}" if IS_CONTROL else "staging"
        etag = ana.send_request("PUT", f"/v1/dirs/{name}").require_success().json["etag"]
        body = json.dumps({"from": name, "to": f"job-{index}", "from_etag": etag})
        ana.send_request("POST", "/v1/moves", body, {"Content-Type": "application/json"}).require_success()
    source = drive.home / "source"
    source.mkdir()
    for index in range(FILE_COUNT):
        (source / f"tile-{index}.txt").write_text(f"tile {index}\n")
    _, baseline_seconds = measure_upload(drive, ana, source, "other")
    exit_code, seconds = measure_upload(drive, ana, source, "staging")
    is_correct = exit_code == 0 and seconds < 10 * baseline_seconds
    return (
        is_correct,
        f"exit code {exit_code} after {seconds:.1f} server CPU seconds; another directory took {baseline_seconds:.1f} s",
    )


run_case(check_case)
