"""A partitioned peer lists a file under both its old and its new name.

Trigger: a laptop is disconnected while a colleague moves files from `inbox` to `done`. This is tried up to 5 times.
Expected: the laptop lists each file in at most one of the two directories. With --control the moves end first.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from api_harness import IS_CONTROL, build_target, drop_packets, run_case, wait_until

FILE_COUNT = 60


def list_entries(peer, path):
    entries = peer.send_request("GET", build_target("dirs", path, consistency="local")).json.get("entries", [])
    return {entry["name"]: entry.get("available", True) for entry in entries}


def find_duplicates(drive, inbox, done):
    """Returns the availability in both directories of each name that the partitioned laptop lists twice."""
    ana, ben = drive.peers["ana-laptop"], drive.peers["ben-laptop"]
    names = [f"f{index}" for index in range(FILE_COUNT)]
    for path in [f"{done}/first", *(f"{inbox}/{name}" for name in names)]:
        ben.put_file(path, path.encode()).require_success()
    wait_until(
        lambda: len(list_entries(ana, inbox)) == FILE_COUNT and list_entries(ana, done), "the laptop lists all files"
    )
    with ThreadPoolExecutor(4) as executor:
        moves = [executor.submit(ben.move_entry, f"{inbox}/{name}", f"{done}/{name}") for name in names]
        moves[-1 if IS_CONTROL else 5].result().require_success()
        time.sleep(5 if IS_CONTROL else 0)
        drop_packets((ana, peer) for peer in drive.peers.values() if peer is not ana)
    sources, destinations = list_entries(ana, inbox), list_entries(ana, done)
    drop_packets([])
    return {name: (sources[name], destinations[name]) for name in sources.keys() & destinations.keys()}


def check_case(drive):
    for index in range(5):
        if duplicates := find_duplicates(drive, f"inbox{index}", f"done{index}"):
            return False, f"listed in both directories, with `available` in each: {duplicates}"
    return True, "no file was listed twice"


run_case(check_case)
