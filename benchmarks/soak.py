#!/usr/bin/env python3
"""Overwrites files at a constant rate on 6 servers with a short retention, and prints their storage and memory over time.

The drive runs on loopback. The binary is $MESHDRIVE_BIN. The exit code is 0 if the databases level off.
"""

import argparse
import itertools
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests/known_issues/fixtures"))
from api_harness import DEFAULT_SERVERS, run_case  # noqa: E402

FILE_COUNT = 20
SAMPLE_COUNT = 12
# Without collection, the databases grow as much in the last third of the run as in the first.
MAX_GROWTH_RATIO = 0.25

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seconds", type=int, default=1800, help="at least 6 times the retention, and 180")
parser.add_argument("--retention-seconds", type=int, default=60)
parser.add_argument("--rate", type=float, default=20, help="overwrites a second")
options = parser.parse_args()


def measure_database_bytes(server):
    """Omits the write-ahead log, whose size is bounded."""
    return (server.data_directory / "state/metadata.sqlite").stat().st_size


def measure_resident_bytes(server):
    lines = Path(f"/proc/{server.process.pid}/status").read_text().splitlines()
    return 1024 * next(int(line.split()[1]) for line in lines if line.startswith("RssAnon:"))


def run_soak(drive):
    writer, etags, samples = drive.peers["ana-laptop"], {}, [sum(map(measure_database_bytes, drive.servers))]
    start_time = time.monotonic()
    print("seconds  overwrites  databases (MB)  memory (MB)")
    for index in itertools.count(1):
        path = f"job/status-{index % FILE_COUNT}.txt"
        etags[path] = writer.put_file(path, b"%d" % index, etags.get(path)).require_success().json["etag"]
        elapsed_seconds = time.monotonic() - start_time
        if elapsed_seconds >= options.seconds * len(samples) / SAMPLE_COUNT:
            samples.append(sum(map(measure_database_bytes, drive.servers)))
            resident_bytes = sum(map(measure_resident_bytes, drive.servers))
            print(f"{elapsed_seconds:7.0f}  {index:10}  {samples[-1] / 1e6:14.1f}  {resident_bytes / 1e6:11.0f}", flush=True)
        if len(samples) > SAMPLE_COUNT:
            break
        time.sleep(max(0, index / options.rate - elapsed_seconds))
    first_growth, last_growth = samples[SAMPLE_COUNT // 3] - samples[0], samples[-1] - samples[-1 - SAMPLE_COUNT // 3]
    finding = f"the databases grew by {first_growth} bytes in the first third, and by {last_growth} in the last"
    return last_growth <= first_growth * MAX_GROWTH_RATIO, finding


# Expired content stays in the cache, with its index, until that is full.
run_case(
    run_soak,
    options.seconds + 120,
    fleet_settings=f'retention = "{options.retention_seconds}s"',
    peer_settings={server.name: 'cache_quota = "100KB"' for server in DEFAULT_SERVERS},
    config_settings='min_record_lifetime = "30s"',
)
