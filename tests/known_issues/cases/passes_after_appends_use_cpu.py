"""In the minutes after many appends to one file, passes and a sweep visit each of its versions several times.

Trigger: 10,000 appends, and the expiry of an unrelated deleted file. With --control there are no appends.
Expected: until the first append expires, the busiest server's CPU usage stays below 1.5 times that before the appends.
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


def measure_cpu_usage(drive, directory, end_time):
    """Saves a small file each second until end_time, and returns the fraction of a core that the busiest server used."""
    start_time, initial_seconds = time.monotonic(), [read_cpu_seconds(server) for server in drive.servers]
    while time.monotonic() < end_time:
        drive.laptops[0].save_file(f"{directory}/{time.monotonic_ns()}", b"x")
        time.sleep(1)
    seconds = max(read_cpu_seconds(server) - initial for server, initial in zip(drive.servers, initial_seconds))
    return seconds / (time.monotonic() - start_time)


def check_case(drive):
    drive.start_fleet(SITES + SITES[:1], drive_settings=f'retention = "{RETENTION_SECONDS}s"')
    (laptop,), append_time = drive.laptops, time.monotonic() + APPEND_DELAY_SECONDS
    laptop.save_file("expiring", b"x")
    laptop.run_cli("rm", "expiring")
    initial_usage = measure_cpu_usage(drive, "before", append_time)
    lines = [b"%99d\n" % index for index in range(0 if IS_CONTROL else 10_000)]
    # On a busy machine, 64 writers of one file can wait for longer than the default timeout.
    target = "/v1/files/log.csv?timeout_ms=80000"
    responses = map_concurrently(lambda line: laptop.send_request("POST", target, line), lines, 64)
    failures = [(response.status, response.body) for response in responses if not response.is_success]
    require_true(not failures, f"{len(failures)} appends failed: {failures[:3]}")
    usage = measure_cpu_usage(drive, "after", append_time + RETENTION_SECONDS)
    return usage < 1.5 * initial_usage, f"the busiest server used {initial_usage:.1%} of a core, and then {usage:.1%}"


run_case(check_case, 295)
