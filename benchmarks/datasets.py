#!/usr/bin/env python3
"""Times save-to-read of a file and of a shapefile through each interface. It needs root.

Usage: meshdrive-testbed scenario --profile fibre --sites 6 --servers 12 --laptops 6 run benchmarks/datasets.py BINARY

laptop-0 saves one part after another, as a program does. The time ends when laptop-1 has read the bytes of all by HTTP.
"""

import argparse
import contextlib
import os
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from probes import get_percentile, send_request

WRITER, READER = "laptop-0", "laptop-1"
DATASETS = {"file": ("bin",), "shapefile": ("shp", "shx", "dbf", "prj")}
TIMEOUT_S = 30
SaveFunction = Callable[[str, bytes], object]


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{condition} is false after {TIMEOUT_S} s")
        time.sleep(0.002)


@contextlib.contextmanager
def run_command(binary: Path, directory: Path, *arguments: str | Path) -> Iterator[None]:
    environment = os.environ | {"XDG_DATA_HOME": str(directory / "data")}
    with subprocess.Popen([binary, "--peer", WRITER, *arguments], env=environment, stdout=subprocess.DEVNULL) as process:
        try:
            yield
        finally:
            process.terminate()


def put_file(route: str, content: bytes) -> None:
    response = send_request(WRITER, "PUT", route, content)
    if not response.is_success:
        raise RuntimeError(f"PUT {route} got {response}")


def measure_dataset(save_file: SaveFunction, stem: str, extensions: tuple[str, ...], byte_count: int) -> float:
    """Returns the ms from the first save until READER has all parts."""
    contents = {f"{stem}.{extension}": os.urandom(byte_count) for extension in extensions}
    start_time = time.monotonic()
    for path, content in contents.items():
        save_file(path, content)
    for path, content in contents.items():
        wait_until(lambda: send_request(READER, "GET", f"/v1/files/{path}?min_version=1").body == content)
    return (time.monotonic() - start_time) * 1000


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--count", type=int, default=7, help="the number of saves in each row")
    parser.add_argument("--size", type=int, default=37_000, help="the bytes of each part")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        save_functions: dict[str, SaveFunction] = {
            "http": lambda path, content: put_file(f"/v1/files/{path}", content),
            "webdav": lambda path, content: put_file(f"/dav/{path}", content),
            "mount": lambda path, content: (directory / "drive" / path).write_bytes(content),
            "sync": lambda path, content: (directory / path).write_bytes(content),
        }
        for interface in save_functions:
            put_file(f"/v1/files/{interface}/first", b"")
        (directory / "sync").mkdir()
        stack.enter_context(run_command(options.binary, directory, "mount", directory / "drive"))
        stack.enter_context(run_command(options.binary, directory, "sync", directory / "sync", "sync"))
        wait_until(lambda: (directory / "drive/mount/first").exists() and (directory / "sync/first").exists())
        # A laptop commits in one round trip once it has its roster lease.
        time.sleep(5)
        for interface, save_file in save_functions.items():
            cells = []
            for name, extensions in DATASETS.items():
                stems = (f"{interface}/{name}-{index}" for index in range(options.count))
                durations = sorted(measure_dataset(save_file, stem, extensions, options.size) for stem in stems)
                cells.append(f"{name} {get_percentile(durations, 50):.0f}/{durations[-1]:.0f}")
            print(f"{interface}, median/last ms: {'; '.join(cells)}")


if __name__ == "__main__":
    main()
