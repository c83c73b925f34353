"""Uploads fail without a crash if the servers lack CPU time and the drive has no spare server.

Trigger: 32 uploads of 4 MiB in chunks of 4 KiB start at once, with 4 servers and 6 busy loops on one core.
Expected: within 70 s no upload fails, except with 429. With --control there is one upload and no busy loop.
"""

import os
import subprocess
import threading

from api_harness import IS_CONTROL, build_server_specs, holds_within, run_case

UPLOAD_COUNT, BUSY_LOOP_COUNT = (1, 0) if IS_CONTROL else (32, 6)


def check_case(drive):
    core_index, responses = str(max(os.sched_getaffinity(0))), []

    def upload_file(index):
        server = drive.servers[index % len(drive.servers)]
        responses.append(server.send_request("PUT", f"/v1/files/f{index}", os.urandom(4 << 20), timeout_seconds=200))

    def list_failures():
        return [str(response) for response in responses if response.status not in (201, 429)]

    for server in drive.servers:
        subprocess.run(["taskset", "-apc", core_index, str(server.process.pid)], check=True, capture_output=True)
    loop_command = ["taskset", "-c", core_index, "timeout", "80", "sh", "-c", "while :; do :; done"]
    busy_loops = [subprocess.Popen(loop_command) for _ in range(BUSY_LOOP_COUNT)]
    try:
        for index in range(UPLOAD_COUNT):
            threading.Thread(target=upload_file, args=(index,), daemon=True).start()
        holds_within(lambda: list_failures() or len(responses) == UPLOAD_COUNT, 70)
    finally:
        for process in busy_loops:
            process.terminate()
            process.wait()
    failures = list_failures()
    return not failures, f"{len(failures)} of the first {len(responses)} replies are failures: {failures[:1]}"


run_case(check_case, specs=build_server_specs(perth=2, kiruna=1, calama=1), fleet_settings="chunk_size = 4096")
