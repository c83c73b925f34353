"""A laptop with a 200 MiB disk pins a directory. A colleague saves a file set of two new files: 110 MiB and 5 bytes.

Expects the pin to become complete. `--control` saves the same two files separately.
"""

import os
import shutil
import time

from storage_harness import (
    IS_CONTROL,
    MIB,
    add_pin,
    get_pin_status,
    kill_other_peers,
    put_file,
    put_file_set,
    read_offline,
    run_check,
    set_download_limit,
    wait_until,
)


def check_pin(fleet):
    writer, laptop = fleet.laptops
    laptop.kill()
    shutil.rmtree(laptop.directory / "state")
    fleet.mount_small_disk(laptop, 200)
    set_download_limit(laptop, 30_000_000)
    put_file(writer, "job/readme", b"first")
    add_pin(laptop, "job")
    parts = [("job/map.tif", os.urandom(110 * MIB), None), ("job/map.tfw", b"world", None)]
    if IS_CONTROL:
        for path, content, _ in parts:
            put_file(writer, path, content)
    else:
        put_file_set(writer, parts)
    time.sleep(2)
    is_complete = wait_until(lambda: get_pin_status(laptop)["complete"], 25) is not None
    status = get_pin_status(laptop)
    kill_other_peers(fleet, laptop)
    reads = [read_offline(laptop, path).body == content for path, content, _ in parts]
    return is_complete and all(reads), f"pin: {status}; offline reads are correct: {reads}"


run_check(check_pin, 4, 2)
