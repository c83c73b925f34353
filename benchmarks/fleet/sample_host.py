#!/usr/bin/env python3
"""Prints one JSON line a second with this machine's cumulative use of CPU, disk and network. It needs psutil.

Start it after the peers. `tabulate_run.py` reads its output.
"""

import argparse
import contextlib
import itertools
import json
import os
import tempfile
import time
from collections import Counter
from pathlib import Path

import psutil


def classify_process(process: psutil.Process) -> str:
    """Returns `server` or `laptop` for a provisioned peer, and `other` for any other process."""
    arguments = process.cmdline()
    return Path(arguments[-1]).name.split("-")[0] if "--data-dir" in arguments else "other"


def sum_cpu_seconds() -> Counter[str]:
    seconds: Counter[str] = Counter()
    for process in psutil.process_iter():
        with contextlib.suppress(psutil.NoSuchProcess):
            times = process.cpu_times()
            seconds[classify_process(process)] += times.user + times.system  # type: ignore[assignment]
    return seconds


def time_sync_ms(descriptor: int) -> float:
    start = time.perf_counter()
    os.write(descriptor, bytes(4096))
    os.fdatasync(descriptor)
    return (time.perf_counter() - start) * 1e3


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", help="a directory on the peers' disk, in which the time of a sync is measured")
    with tempfile.TemporaryFile(dir=parser.parse_args().directory) as probe:
        for deadline in itertools.count(time.monotonic() + 1):
            cpu, disks = psutil.cpu_times(), psutil.disk_io_counters(perdisk=True).values()
            interfaces = psutil.net_io_counters(pernic=True)
            sample = {
                "time": time.time(),
                "core_count": psutil.cpu_count(),
                "busy_seconds": sum(cpu) - cpu.idle - cpu.iowait - cpu.steal,
                "stolen_seconds": cpu.steal,
                "process_seconds": sum_cpu_seconds(),
                "disk_busy_seconds": max(disk.busy_time for disk in disks) / 1e3,
                "written_bytes": max(disk.write_bytes for disk in disks),
                "sent_bytes": max(counters.bytes_sent for name, counters in interfaces.items() if name != "lo"),
                "sync_ms": time_sync_ms(probe.fileno()),
            }
            print(json.dumps(sample), flush=True)
            time.sleep(max(0, deadline - time.monotonic()))


if __name__ == "__main__":
    main()
