"""In the minutes after many appends to one file, passes and a sweep visit each of its versions several times.

Trigger: 10,000 appends, and the expiry of an unrelated deleted file. With --control there are no appends.
Expected: after the appends, no server uses 5 s of CPU time before the first of them expires.
"""

import os
import time
from pathlib import Path

from operator_harness import IS_CONTROL, SITES, map_concurrently, require_true, run_case

RETENTION_SECONDS = 160
APPEND_DELAY_SECONDS = 110


def read_cpu_seconds(peer):
    fields = Path(f"/proc/{peer.process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def check_case(drive):
    drive.start_fleet(SITES + SITES[:1], drive_settings=f'retention = "{RETENTION_SECONDS}s"')
    (laptop,), end_time = drive.laptops, time.monotonic() + APPEND_DELAY_SECONDS + RETENTION_SECONDS
    laptop.save_file("expiring", b"x")
    laptop.run_cli("rm", "expiring")
    time.sleep(APPEND_DELAY_SECONDS)
    lines = [b"%99d\n" % index for index in range(0 if IS_CONTROL else 10_000)]
    responses = map_concurrently(lambda line: laptop.send_request("POST", "/v1/files/log.csv", line), lines, 64)
    require_true(all(response.is_success for response in responses), "an append failed")
    initial_seconds, save_count = [read_cpu_seconds(server) for server in drive.servers], 0
    while time.monotonic() < end_time:
        laptop.save_file(f"probe-{save_count}", b"x")
        save_count += 1
        time.sleep(1)
    seconds = max(read_cpu_seconds(server) - initial for server, initial in zip(drive.servers, initial_seconds))
    return seconds < 5, f"the busiest server used {seconds:.1f} s of CPU time during {save_count} small saves"


run_case(check_case, 295)
