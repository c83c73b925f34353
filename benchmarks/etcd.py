#!/usr/bin/env python3
"""Prints save-to-read of etcd for new values of 64 KiB at 50 a second, on the emulated `fibre` network.

Five members run at five sites, so that 2 may fail, as in meshdrive. Each put goes to a random member, and ends when a
watcher at another has the value. It needs root, `etcd` on PATH, and the Python packages aetcd and psutil.
"""

import argparse
import asyncio
import contextlib
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path

import aetcd
import psutil

MEMBER_COUNT = 5
VALUE_BYTES = 64 << 10
RATE = 50
WARMUP_SECONDS = 3
DURATION_SECONDS = 15
ELECTION_SECONDS = 5


@contextlib.contextmanager
def run_members(cluster_directory: Path) -> Iterator[None]:
    """Starts a member in the network of each idle server of the testbed. It listens in the working directory."""
    directories = [cluster_directory / f"server-{index}" for index in range(MEMBER_COUNT)]
    addresses = [tomllib.loads((path / "config.toml").read_text())["listen"].split(":")[0] for path in directories]
    members = ",".join(f"member{index}=http://{address}:2380" for index, address in enumerate(addresses))
    servers = {process.cmdline()[-1]: process.pid for process in psutil.Process().parent().children()}
    with contextlib.ExitStack() as stack:
        for index, (directory, address) in enumerate(zip(directories, addresses)):
            peer_url, client_url = f"http://{address}:2380", f"unix://member:{index}"
            command = [
                *("nsenter", "--net", f"--target={servers[str(directory)]}", "etcd", f"--name=member{index}"),
                *(f"--listen-peer-urls={peer_url}", f"--initial-advertise-peer-urls={peer_url}"),
                *(f"--listen-client-urls={client_url}", f"--advertise-client-urls={client_url}"),
                *(f"--initial-cluster={members}", "--logger=zap", "--log-level=fatal"),
            ]
            stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        time.sleep(ELECTION_SECONDS)
        yield


async def measure_puts(generator: random.Random) -> list[float]:
    """Returns the milliseconds from the scheduled start of each put until its watcher has the value."""
    clients = [aetcd.Client("unix:member", index) for index in range(MEMBER_COUNT)]
    arrivals: dict[bytes, asyncio.Future[bytes]] = {}

    async def forward_events(watch: aetcd.Watch) -> None:
        async for event in watch:
            arrivals[event.kv.key].set_result(event.kv.value)

    async def time_put(index: int, start_time: float) -> float:
        await asyncio.sleep(start_time - time.monotonic())
        writer, reader = generator.sample(range(MEMBER_COUNT), 2)
        key, value = f"{reader}/{index}".encode(), generator.randbytes(VALUE_BYTES)
        arrivals[key] = asyncio.Future()
        await clients[writer].put(key, value)
        assert await arrivals[key] == value, f"the watcher got another value of key={key!r}"
        return (time.monotonic() - start_time) * 1e3

    watches = [await client.watch_prefix(f"{index}/".encode()) for index, client in enumerate(clients)]
    watchers = [asyncio.create_task(forward_events(watch)) for watch in watches]
    origin, seconds = time.monotonic(), WARMUP_SECONDS + DURATION_SECONDS
    offsets = sorted(generator.uniform(0, seconds) for _ in range(RATE * seconds))
    durations = await asyncio.gather(*(time_put(index, origin + offset) for index, offset in enumerate(offsets)))
    for watcher in watchers:
        watcher.cancel()
    return [duration for duration, offset in zip(durations, offsets) if offset >= WARMUP_SECONDS]


def main() -> None:
    release_directory = Path(__file__).resolve().parent.parent / "target/release"
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tools", nargs="?", default=release_directory, type=os.path.abspath, help="has both binaries")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    if "MESHDRIVE_CLUSTER_DIR" not in os.environ:
        fleet = f"--profile fibre --sites {MEMBER_COUNT} --servers {MEMBER_COUNT} --laptops 0".split()
        testbed = [f"{options.tools}/meshdrive-testbed", "scenario", "--binary", f"{options.tools}/meshdrive", *fleet]
        os.execv(testbed[0], [*testbed, "run", "--", sys.executable, __file__, f"--seed={options.seed}"])
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        with run_members(Path(os.environ["MESHDRIVE_CLUSTER_DIR"])):
            percentiles = statistics.quantiles(asyncio.run(measure_puts(random.Random(options.seed))), n=100)
    print(f"etcd: {percentiles[49]:.0f}/{percentiles[98]:.0f}")


if __name__ == "__main__":
    main()
