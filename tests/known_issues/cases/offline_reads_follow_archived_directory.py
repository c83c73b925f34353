"""A laptop on a slow link pins maps/. A colleague runs `mv maps old; mv staging maps`, and the pin downloads the small
new files. The colleague then overwrites old/edited and deletes old/removed, and the laptop deletes maps/own.

Expects offline reads of maps/edited and maps/removed to return the old or the new content, and maps/own to be absent.
`--control` omits those three changes, and expects the old or the new content of all three files.
"""

import os
import signal
import time

from storage_harness import (
    IS_CONTROL,
    MIB,
    add_pin,
    kill_other_peers,
    put_file,
    read_offline,
    run_check,
    set_download_limit,
)

NAMES = ("edited", "removed", "own")


def check_reads(fleet):
    writer, laptop = fleet.laptops
    set_download_limit(laptop, 300_000)
    for name in NAMES:
        put_file(writer, f"maps/{name}", b"old")
        put_file(writer, f"staging/{name}", b"new")
    put_file(writer, "staging/large", os.urandom(30 * MIB))
    time.sleep(1)
    add_pin(laptop, "maps")
    laptop.process.send_signal(signal.SIGSTOP)
    for source, destination in (("maps", "old"), ("staging", "maps")):
        writer.run_cli("mv", source, destination, check=True)
    laptop.process.send_signal(signal.SIGCONT)
    time.sleep(8)
    if not IS_CONTROL:
        writer.run_cli("put", "--force", "-", "old/edited", input=b"never saved under maps/", check=True)
        writer.run_cli("rm", "old/removed", check=True)
        laptop.run_cli("rm", "maps/own", check=True)
        time.sleep(2)
        laptop.run_cli("cat", "old/edited", check=True)
        laptop.run_cli("ls", "old", check=True)
    kill_other_peers(fleet, laptop)
    time.sleep(6)
    responses = {name: read_offline(laptop, f"maps/{name}") for name in NAMES}
    results = {
        name: response.body if response.status == 200 else response.status for name, response in responses.items()
    }

    def is_expected(name, value):
        return value == 404 if name == "own" and not IS_CONTROL else value in (b"old", b"new")

    return all(is_expected(*item) for item in results.items()), f"offline reads below maps/: {results}"


run_check(check_reads, 4, 2)
