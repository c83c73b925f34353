"""A laptop on a slow link has a complete pin. A colleague renames its only file, and at once saves a large new version.

Expects the laptop to read the pinned content offline under either name. `--control` saves without renaming.
"""

import os
import signal
import time

from storage_harness import (
    IS_CONTROL,
    MIB,
    add_pin,
    kill_other_peers,
    move_file,
    put_file,
    read_offline,
    run_check,
    set_download_limit,
    wait_for_pin,
)


def check_pin(fleet):
    writer, laptop = fleet.laptops
    content = os.urandom(2 * MIB)
    version = put_file(writer, "job/plan.dwg", content)
    time.sleep(1)
    add_pin(laptop, "job")
    set_download_limit(laptop, 250_000)
    wait_for_pin(laptop)
    laptop.process.send_signal(signal.SIGSTOP)
    if not IS_CONTROL:
        version = move_file(writer, version, "job/plan-final.dwg")
    put_file(writer, version["path"], os.urandom(20 * MIB), version)
    laptop.process.send_signal(signal.SIGCONT)
    time.sleep(5)
    kill_other_peers(fleet, laptop)
    time.sleep(6)
    responses = {path: read_offline(laptop, path) for path in ("job/plan.dwg", "job/plan-final.dwg")}
    finding = f"offline reads: { {path: response.status for path, response in responses.items()} }"
    return any(response.body == content for response in responses.values()), finding


run_check(check_pin, 4, 2)
