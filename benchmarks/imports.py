#!/usr/bin/env python3
"""Measures the rate and the cost of many small saves on 6 servers and 6 laptops, on loopback. It needs Linux.

The state is in $TMPDIR. Each row gives its figures for one file, and the last line has those of the first row.
"""

import argparse
import collections
import concurrent.futures
import filecmp
import os
import random
import resource
import signal
import subprocess
import sys
import time
from pathlib import Path

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("binary", nargs="?", default=os.environ.get("MESHDRIVE_BIN", "target/release/meshdrive"))
parser.add_argument("--files", type=int, default=20000, help="of 4 KiB each")
parser.add_argument("--directory-size", type=int, default=100)
parser.add_argument("--rows", default="scattered,put", help="any of scattered, put, sync, rm, and idle for the work that follows")
parser.add_argument("--perf", help="arguments of perf, which then runs on the peers during each row")
parser.add_argument("--counters", action="store_true", help="print each of the fleet's counters that has risen")
options = parser.parse_args()
os.environ["MESHDRIVE_BIN"] = options.binary
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests/known_issues/fixtures"))
from api_harness import DEFAULT_SERVERS, Drive, PeerSpec  # noqa: E402

FILE_BYTES = 4096
SCATTERED_FILE_COUNT = min(options.files, 5000)
SCATTERED_WRITER_COUNT = 24
# Deferred database commits, the catalog and repair's first visit belong to the saves.
SETTLING_SECONDS = 3
IDLE_SECONDS = 10
VERIFICATIONS = "meshdrive_signature_verifications_total"


def read_counters(drive):
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    counters = collections.Counter(command=usage.ru_utime + usage.ru_stime)
    for peer in drive.peers.values():
        fields = Path(f"/proc/{peer.process.pid}/stat").read_text().rsplit(")", 1)[1].split()
        counters[peer.kind] += (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
        for line in peer.send_request("GET", "/metrics").body.decode().splitlines():
            if "_total" in line and not line.startswith("#"):
                name, value = line.rsplit(" ", 1)
                counters[f"{peer.kind} {name}"] += float(value)
    return counters


def run_command(peer, *arguments):
    result = peer.run_cli(*arguments, timeout=300)
    if result.returncode != 0:
        sys.exit(f"{arguments} failed: {result.stderr[-2000:]}")
    return options.files


def save_scattered_files(laptops):
    def save_file(index):
        path = f"scattered/{random.randrange(32)}/{index}"
        laptops[index % len(laptops)].put_file(path, os.urandom(FILE_BYTES)).require_success()

    with concurrent.futures.ThreadPoolExecutor(SCATTERED_WRITER_COUNT) as executor:
        return len(list(executor.map(save_file, range(SCATTERED_FILE_COUNT))))


def measure_row(drive, name, run_row):
    process_ids = ",".join(str(peer.process.pid) for peer in drive.peers.values())
    perf = options.perf and subprocess.Popen(["perf", *options.perf.format(name).split(), "-p", process_ids])
    before, start_time = read_counters(drive), time.monotonic()
    file_count = run_row()
    rate = file_count / (time.monotonic() - start_time)
    time.sleep(SETTLING_SECONDS)
    costs = collections.Counter({key: value / file_count for key, value in (read_counters(drive) - before).items()})
    if perf:
        perf.send_signal(signal.SIGINT)
        perf.wait()
    if options.counters:
        print(*(f"  {value:10.3f} {key}" for key, value in sorted(costs.items()) if value > 0.002), sep="\n")
    cpu_ms = {kind: 1000 * costs[kind] for kind in ("server", "laptop", "command")}
    checks = costs[f"server {VERIFICATIONS}"] / len(drive.servers)
    return (
        f"{name}: {rate:.0f} files/s, {sum(cpu_ms.values()):.2f} CPU ms"
        f" ({', '.join(f'{kind}s {value:.2f}' for kind, value in cpu_ms.items())}),"
        f" {f'{checks:.2f}' if checks else 'uncounted'} signature checks on one server"
    )


def check_sample(drive, reader, source):
    for path in random.sample(sorted(source.glob("*/*")), min(options.files, 50)):
        run_command(reader, "get", "--force", f"put/{path.relative_to(source)}", "sample")
        if not filecmp.cmp(path, drive.home / "sample", shallow=False):
            sys.exit(f"{path} was read with other bytes")


def run_rows(drive):
    source, laptops = drive.home / "source", [peer for peer in drive.peers.values() if peer.kind == "laptop"]
    for index in range(options.files):
        path = source / str(index // options.directory_size) / str(index)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(os.urandom(FILE_BYTES))
    drive.start_fleet()
    time.sleep(SETTLING_SECONDS)
    rows = {
        "put": lambda: run_command(laptops[0], "put", "-r", source, "put"),
        "sync": lambda: run_command(laptops[1], "sync", "--once", source, "sync"),
        "scattered": lambda: save_scattered_files(laptops),
        "idle": lambda: time.sleep(IDLE_SECONDS) or options.files,
        "rm": lambda: run_command(laptops[0], "rm", "-r", "put"),
    }
    lines = []
    for name in options.rows.split(","):
        lines.append(measure_row(drive, name, rows[name]))
        print(lines[-1], flush=True)
        if name == "put":
            check_sample(drive, laptops[2], source)
    if len(lines) > 1:
        print(lines[0])


laptop_specs = [PeerSpec(f"laptop-{server.name}", f"user-{server.name}", server.site, "laptop") for server in DEFAULT_SERVERS]
fleet = Drive(DEFAULT_SERVERS + laptop_specs)
try:
    run_rows(fleet)
finally:
    fleet.stop_fleet()
