#!/usr/bin/env python3
"""Prints save-to-read of 4 KiB files on the emulated `field` network, idle and beside a `put -r`. It needs root.

The import runs at a fibre site. The last line is the highest p99 beside it, in ms.
"""

import argparse
import concurrent.futures
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from probes import get_percentile, measure_probe

ROOT = Path(__file__).resolve().parent.parent
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("binary", nargs="?", default=ROOT / "target/release/meshdrive", type=os.path.abspath)
parser.add_argument("--testbed", default=ROOT / "target/release/meshdrive-testbed")
parser.add_argument("--seconds", type=int, default=20, help="of each phase")
parser.add_argument("--files", type=int, default=100_000, help="of the import, which is stopped after its phase")
options = parser.parse_args()
if "MESHDRIVE_CLUSTER_DIR" not in os.environ:
    fleet = "--profile field --sites 6 --servers 18 --laptops 12".split()
    command = [options.testbed, "scenario", "--binary", options.binary, *fleet, "run", sys.executable, __file__]
    os.execv(options.testbed, [*command, *sys.argv[1:]])

FILE_BYTES = 4096
PROBE_INTERVAL_SECONDS = 0.2
IMPORTER = "laptop-0"
# The writer and the reader of each row. Laptop N is at site N mod 6: fibre, Starlink, LTE, geostationary, Starlink, fibre.
ROWS = {
    "fibre to fibre": ("laptop-5", "laptop-6"),
    "importer to fibre": (IMPORTER, "laptop-11"),
    "fibre to LTE": ("laptop-5", "laptop-2"),
    "fibre to geo": ("laptop-5", "laptop-3"),
    "importer to geo": (IMPORTER, "laptop-9"),
}


def measure_phase(phase, seconds):
    """Returns the sorted durations of each row's probes."""
    start_time, probe_count = time.monotonic(), int(seconds / PROBE_INTERVAL_SECONDS)
    with concurrent.futures.ThreadPoolExecutor(len(ROWS) * probe_count) as executor:
        probes = {name: [] for name in ROWS}
        for index in range(probe_count):
            for row_index, (name, peers) in enumerate(ROWS.items()):
                probe_time = start_time + (index + row_index / len(ROWS)) * PROBE_INTERVAL_SECONDS
                path = f"office/{row_index}/{phase}-{index}"
                probes[name].append(executor.submit(measure_probe, *peers, path, FILE_BYTES, probe_time))
    return {name: sorted(probe.result() for probe in row) for name, row in probes.items()}


with tempfile.TemporaryDirectory() as directory:
    for index in range(options.files):
        path = Path(directory, "source", str(index // 100), str(index))
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(os.urandom(FILE_BYTES))
    measure_phase("warmup", 3)
    idle = measure_phase("idle", options.seconds)
    with open(f"{directory}/saved", "w+") as saved:
        command = [options.binary, "--peer", IMPORTER, "--json", "put", "-r", f"{directory}/source", "import"]
        start_time = time.monotonic()
        with subprocess.Popen(command, stdout=saved, env=os.environ | {"XDG_DATA_HOME": directory}) as importer:
            time.sleep(3)
            busy = measure_phase("busy", options.seconds)
            has_ended, elapsed_seconds = importer.poll() is not None, time.monotonic() - start_time
            importer.kill()
        saved.seek(0)
        print(f"import: {len(saved.readlines()) / elapsed_seconds:.0f} files/s" + has_ended * ", but it ended early")
for name in ROWS:
    idle_text, busy_text = (" / ".join(f"{get_percentile(it[name], p):.0f}" for p in (50, 99)) for it in (idle, busy))
    print(f"{name}: p50 / p99 {idle_text} ms idle, {busy_text} ms beside the import")
print(f"{max(get_percentile(durations, 99) for durations in busy.values()):.0f}")
