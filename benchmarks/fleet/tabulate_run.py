#!/usr/bin/env python3
"""Prints where the time of one `meshdrive-testbed bench` run went, as Markdown tables."""

import argparse
import json
import math
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from typing import Any

Row = dict[str, Any]
PERCENTS = (50, 90, 99, 100)
PHASES = ("saved", "visible", "read")
SIZE_LIMITS = (16 << 10, 64 << 10, 256 << 10, 1 << 20, 4 << 20, 1 << 40)


def print_percentiles(name: str, values: Iterable[float]) -> None:
    if ordered := sorted(values):
        cells = (f"{ordered[math.ceil(len(ordered) * percent / 100) - 1]:.1f}" for percent in PERCENTS)
        print(f"| {name} | {len(ordered)} | {' | '.join(cells)} |")


def print_header(title: str) -> None:
    print(f"\n| {title} | Count | 50% | 90% | 99% | Last |\n{'| --- ' * 6}|")


def is_conflict(trial: Row) -> bool:
    return trial["outcome"].get("Err", {}).get("problem", {}).get("code") in ("stale_version", "precondition_required")


def add_phases(trial: Row) -> Row:
    """Adds each phase's milliseconds, which are infinite after a failure."""
    saved = (trial["save_end"] - trial["scheduled_start"]) / 1e3 if "Ok" in trial["outcome"] else None
    times = [math.inf if ms is None else ms for ms in (saved, trial["reads"]["visible_ms"], trial["reads"]["fetch_ms"])]
    return trial | dict(zip(PHASES, times)) | {"total": sum(times)}


def explain_delay(trial: Row, trials: list[Row]) -> str:
    """Names the kind of `trial`, its size, and whether it overlaps another save of its file."""
    if "Ok" not in trial["outcome"]:
        return "failed"
    overlaps = any(
        other["scheduled_start"] != trial["scheduled_start"]
        and other["outcome"].get("Ok", {}).get("path") == trial["outcome"]["Ok"]["path"]
        and other["scheduled_start"] < trial["save_end"]
        and trial["scheduled_start"] < other["save_end"]
        for other in trials
    )
    size = "over 256 KiB" if trial["size"] > 256 << 10 else "small"
    return f"{trial['kind']}, {size}{', overlapping' * overlaps}"


def print_requests(trials: list[Row], max_size: int) -> None:
    timed = [add_phases(trial) for trial in trials if trial["reads"] and not is_conflict(trial)]
    selected = sorted((trial for trial in timed if trial["size"] <= max_size), key=lambda trial: trial["total"])
    print_header("Phase, ms")
    for phase in (*PHASES, "total"):
        print_percentiles(phase, (trial[phase] for trial in selected))
    for lower, upper in zip((-1, *SIZE_LIMITS), SIZE_LIMITS):
        totals = (trial["total"] for trial in timed if lower < trial["size"] <= upper)
        print_percentiles(f"total, up to {upper >> 10} KiB", totals)
    slowest = selected[-math.ceil(len(selected) / 100) :]
    means = {phase: round(sum(trial[phase] for trial in slowest) / len(slowest), 1) for phase in PHASES}
    print(f"\nThe slowest 1%: mean ms {means}; {Counter(explain_delay(trial, trials) for trial in slowest).most_common()}")


def compute_usage(samples: list[Row]) -> dict[str, float]:
    first, last = samples[0], samples[-1]
    seconds = last["time"] - first["time"]
    rates = {key: (last[key] - first[key]) / seconds for key in last if key != "process_seconds"}
    return {
        "CPU busy, %": 100 * rates["busy_seconds"] / last["core_count"],
        "CPU stolen, %": 100 * rates["stolen_seconds"] / last["core_count"],
        **{
            f"Cores of {kind} processes": (total - first["process_seconds"].get(kind, 0)) / seconds
            for kind, total in last["process_seconds"].items()
        },
        "Disk busy, %": 100 * rates["disk_busy_seconds"],
        "Written, MB/s": rates["written_bytes"] / 1e6,
        "Sent, MB/s": rates["sent_bytes"] / 1e6,
    }


def print_machines(sample_paths: list[Path], start: float, end: float) -> None:
    machines = [[json.loads(line) for line in path.read_text().splitlines()] for path in sample_paths]
    machines = [[sample for sample in samples if start <= sample["time"] <= end] for samples in machines]
    usages = [compute_usage(samples) for samples in machines if len(samples) > 1]
    print_header("Machines")
    for name in dict.fromkeys(name for usage in usages for name in usage):
        print_percentiles(name, (usage[name] for usage in usages if name in usage))
    print_percentiles("One sync, ms", (sample["sync_ms"] for samples in machines for sample in samples))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trials", type=Path, help="trials.json in the run's output directory")
    parser.add_argument("samples", type=Path, nargs="*", help="the output of sample_host.py on each machine")
    parser.add_argument("--max-size", type=int, default=1 << 20, help="the largest file of the phases' rows, in bytes")
    options = parser.parse_args()
    trials = json.loads(options.trials.read_text())
    print_requests(trials, options.max_size)
    print_machines(options.samples, trials[0]["scheduled_start"] / 1e6, trials[-1]["scheduled_start"] / 1e6)


if __name__ == "__main__":
    main()
