"""A laptop with a 200 MiB disk pins maps/, which has 110 MiB. While it is stopped, a colleague runs
`mv maps old; mv staging maps; rm -r old`. The new tree also has 110 MiB.

Expects the pin to become complete, and `cat` to work. `--control` runs `rm -r maps; mv staging maps` with files of 50 MiB.
"""

import os
import shutil
import time

from storage_harness import (
    IS_CONTROL,
    MIB,
    add_pin,
    get_pin_status,
    put_file,
    restart_peers,
    run_check,
    wait_until,
)


def check_pin(fleet):
    writer, laptop = fleet.laptops
    laptop.kill()
    shutil.rmtree(laptop.directory / "state")
    fleet.mount_small_disk(laptop, 200)
    restart_peers([laptop])
    for directory in ("maps", "staging"):
        put_file(writer, f"{directory}/large", os.urandom((50 if IS_CONTROL else 110) * MIB))
        put_file(writer, f"{directory}/readme", directory.encode())
    time.sleep(1)
    add_pin(laptop, "maps")
    laptop.kill()
    commands = ["rm -r maps", "mv staging maps"] if IS_CONTROL else ["mv maps old", "mv staging maps", "rm -r old"]
    for command in commands:
        writer.run_cli(*command.split(), check=True)
    restart_peers([laptop])
    time.sleep(3)
    is_complete = wait_until(lambda: get_pin_status(laptop)["complete"], 30) is not None
    result = laptop.run_cli("cat", "maps/readme")
    return (
        is_complete and result.stdout == b"staging",
        f"pin: {get_pin_status(laptop)}; cat: {result.stdout + result.stderr}",
    )


run_check(check_pin, 4, 2)
