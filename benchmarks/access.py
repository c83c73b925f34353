#!/usr/bin/env python3
"""Prints save-to-read in an open and a closed volume, and the times of a grant and a revocation. It needs root.

The fleet has 18 servers and 24 laptops at 6 sites of the emulated `fibre` network. New files of 64 KiB go to the two
volumes in turn, at 50 a second in all, between random laptops at different sites.
"""

import argparse
import concurrent.futures
import os
import random
import subprocess
import sys
import time
from pathlib import Path

from probes import get_percentile, measure_probe, send_request

SITE_COUNT = 6
FILE_BYTES = 64 << 10
RATE = 50
WARMUP_SECONDS = 3
DURATION_SECONDS = 15
GRANT_TIMEOUT_SECONDS = 60
# The testbed gives laptop N to the member N // 2, at the site N mod 6.
LISTED_LAPTOP_COUNT = 22
UNLISTED_MEMBER, UNLISTED_LAPTOP = "user-11", "laptop-23"
VOLUMES = ("open", "closed-0")


def run_command(binary: str, arguments: str, peer: str = "laptop-0") -> None:
    subprocess.run([binary, "--peer", peer, *arguments.split()], check=True, stdout=subprocess.DEVNULL)


def create_volumes(binary: str, volume_count: int) -> None:
    run_command(binary, "member set-role user-0 admin", peer="server-0")
    time.sleep(1)
    access_list = " ".join(f"--access user-{index}:write" for index in range(LISTED_LAPTOP_COUNT // 2))
    start_time = time.monotonic()
    run_command(binary, "volume create open")
    for index in range(volume_count - 1):
        run_command(binary, f"volume create closed-{index} {access_list}")
    print(f"{volume_count} volumes: created in {time.monotonic() - start_time:.1f} s")


def measure_saves(generator: random.Random) -> None:
    laptops = range(LISTED_LAPTOP_COUNT)
    pairs = [(writer, reader) for writer in laptops for reader in laptops if (writer - reader) % SITE_COUNT]
    origin, probes = time.monotonic(), []
    with concurrent.futures.ThreadPoolExecutor(RATE) as executor:
        for index in range(RATE * (WARMUP_SECONDS + DURATION_SECONDS)):
            writer, reader = (f"laptop-{laptop_index}" for laptop_index in generator.choice(pairs))
            path = f"{VOLUMES[index % len(VOLUMES)]}/{index}"
            probes.append(executor.submit(measure_probe, writer, reader, path, FILE_BYTES, origin + index / RATE))
    for offset, volume in enumerate(VOLUMES):
        durations = sorted(probe.result() for probe in probes[RATE * WARMUP_SECONDS + offset :: len(VOLUMES)])
        p50, p99 = (get_percentile(durations, percent) for percent in (50, 99))
        print(f"{volume}: {p50:.1f}/{p99:.1f} ms; {durations.count(float('inf'))} of {len(durations)} failed")


def measure_access_changes(binary: str) -> None:
    """A grant ends when the member's laptop reads a file of the volume, and a revocation when the command returns."""
    target, content = "/v1/files/closed-0/probe", os.urandom(FILE_BYTES)
    send_request("laptop-0", "PUT", target, content).require_success()
    assert not send_request(UNLISTED_LAPTOP, "GET", target).is_success, f"{target} was read before the grant"
    start_time = time.monotonic()
    run_command(binary, f"volume grant closed-0 {UNLISTED_MEMBER} read")
    while send_request(UNLISTED_LAPTOP, "GET", target).body != content:
        assert time.monotonic() - start_time < GRANT_TIMEOUT_SECONDS, f"{target} was not read after the grant"
        time.sleep(0.01)
    grant_time = time.monotonic()
    run_command(binary, f"volume revoke closed-0 {UNLISTED_MEMBER}")
    print(f"grant: {grant_time - start_time:.2f} s; revocation: {time.monotonic() - grant_time:.2f} s")
    assert not send_request(UNLISTED_LAPTOP, "GET", target).is_success, f"{target} was read after the revocation"


def main() -> None:
    release_directory = Path(__file__).resolve().parent.parent / "target/release"
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tools", nargs="?", default=release_directory, type=os.path.abspath, help="has both binaries")
    parser.add_argument("--volumes", type=int, default=200, help="at least 2, of which all but one are closed")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    binary, testbed = f"{options.tools}/meshdrive", f"{options.tools}/meshdrive-testbed"
    if "MESHDRIVE_CLUSTER_DIR" not in os.environ:
        fleet = f"--profile fibre --sites {SITE_COUNT} --servers 18 --laptops 24".split()
        os.execv(testbed, [testbed, "scenario", "--binary", binary, *fleet, "run", "--", sys.executable, *sys.argv])
    create_volumes(binary, options.volumes)
    measure_saves(random.Random(options.seed))
    measure_access_changes(binary)


if __name__ == "__main__":
    main()
