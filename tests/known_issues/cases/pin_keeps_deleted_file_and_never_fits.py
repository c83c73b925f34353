"""A laptop with a 200 MiB disk pins a directory with one file of 110 MiB. A colleague saves a second file of 90 MiB,
which does not fit, then renames the first file and deletes it.

Expects the pin to download the remaining file. `--control` deletes the first file without renaming it.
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
    log,
    move_file,
    put_file,
    read_offline,
    restart_peers,
    run_check,
    save_version,
    wait_until,
)


def check_pin(fleet):
    writer, laptop = fleet.laptops
    laptop.kill()
    shutil.rmtree(laptop.directory / "state")
    fleet.mount_small_disk(laptop, 200)
    restart_peers([laptop])
    version = put_file(writer, "job/monday.bin", os.urandom(110 * MIB))
    time.sleep(1)
    add_pin(laptop, "job")
    content = os.urandom(110 * MIB)
    put_file(writer, "job/tuesday.bin", content)
    time.sleep(3)
    log("before the deletion:", get_pin_status(laptop))
    if not IS_CONTROL:
        version = move_file(writer, version, "job/obsolete.bin")
        time.sleep(2)
    save_version(writer, "DELETE", f"/v1/files/{version['path']}", None, {"If-Match": version["etag"]})
    is_complete = wait_until(lambda: get_pin_status(laptop)["complete"], 30) is not None
    if not is_complete:
        restart_peers([laptop])
        is_complete = wait_until(lambda: get_pin_status(laptop)["complete"], 15) is not None
    status = get_pin_status(laptop)
    kill_other_peers(fleet, laptop)
    response = read_offline(laptop, "job/tuesday.bin")
    return response.body == content, f"pin: {status}; offline read of job/tuesday.bin: {response}"


run_check(check_pin, 4, 2)
