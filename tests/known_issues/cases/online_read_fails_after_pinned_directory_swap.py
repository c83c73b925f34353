"""A laptop on a slow link pins maps/. A colleague runs `mv maps old; mv staging maps`. The laptop stays online.

Expects `cat`, `get` and the mount to read the new small files while the pin downloads a large one. `--control` has no pin.
"""

import os
import subprocess
import time

from storage_harness import (
    BINARY,
    IS_CONTROL,
    MIB,
    add_pin,
    put_file,
    run_check,
    set_download_limit,
    wait_until,
)


def check_reads(fleet):
    writer, laptop = fleet.laptops
    set_download_limit(laptop, 300_000)
    put_file(writer, "maps/a", b"old-a")
    for name in "ac":
        put_file(writer, f"staging/{name}", f"new-{name}".encode())
    put_file(writer, "staging/large", os.urandom(30 * MIB))
    time.sleep(1)
    if not IS_CONTROL:
        add_pin(laptop, "maps")
    for source, destination in (("maps", "old"), ("staging", "maps")):
        writer.run_cli("mv", source, destination, check=True)
    time.sleep(6)
    mount_point = fleet.root / "mount"
    mount = subprocess.Popen(
        [BINARY, "-d", laptop.directory, "mount", mount_point], env=fleet.environment, stderr=subprocess.DEVNULL
    )
    results = {}
    try:
        assert wait_until(lambda: os.path.ismount(mount_point), 10) is not None, "the drive is not mounted"
        for name in "ac":
            result = laptop.run_cli("cat", f"maps/{name}")
            results[f"cat {name}"] = result.stdout + result.stderr
            result = laptop.run_cli("get", f"maps/{name}", fleet.root / name)
            results[f"get {name}"] = result.stderr if result.returncode else (fleet.root / name).read_bytes()
            try:
                results[f"mount {name}"] = (mount_point / "maps" / name).read_bytes()
            except OSError as error:
                results[f"mount {name}"] = error.strerror
    finally:
        mount.kill()
        subprocess.run(["fusermount3", "-uz", mount_point])
    return all(value == f"new-{key[-1]}".encode() for key, value in results.items()), str(results)


run_check(check_reads, 4, 2)
