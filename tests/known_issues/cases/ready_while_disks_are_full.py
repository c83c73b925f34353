"""`ready` is true while every save fails for lack of space.

Trigger: the disks of 4 of 6 servers are filled.
Expected: the laptop is ready only if it can save. With --control the disks stay empty.
"""

import os
import subprocess
import time

from operator_harness import IS_CONTROL, run_case


def check_case(drive):
    drive.provision_fleet(drive_settings="shard_count = 16")
    small_servers, (laptop,) = drive.servers[:4], drive.laptops
    state_directories = [server.directory / "state" for server in small_servers]
    for directory in state_directories:
        directory.mkdir(exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=60m,mode=700", "none", directory], check=True)
    try:
        drive.start_peers([*drive.servers, laptop])
        for directory in [] if IS_CONTROL else state_directories:
            subprocess.run(["dd", "if=/dev/zero", f"of={directory}/filler", "bs=64k"], capture_output=True, check=False)
        time.sleep(10)
        statuses = {laptop.save_file(f"f{index}", os.urandom(20_000)).status for index in range(6)}
        is_ready = laptop.get_status()["ready"]
    finally:
        subprocess.run(["umount", "--lazy", *state_directories], check=False)
    return is_ready == (201 in statuses), f"the saves got {statuses}; ready is {is_ready}"


run_case(check_case, 90)
