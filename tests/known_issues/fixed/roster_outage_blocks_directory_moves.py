"""With 3 of 9 servers down, among them 3 acceptors of the roster, directories whose shards all have a quorum cannot be moved.

Each top-level directory has one file. After the kill, the case moves each directory in which a save still succeeds.
Expected: every such move succeeds, at the latest when it is repeated. --control kills 3 other servers.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from api_harness import DEFAULT_LAPTOPS, IS_CONTROL, build_server_specs, run_case


def check_moves(drive):
    laptop, names = drive.peers["ana-laptop"], [f"job{index}" for index in range(24)]
    for name in names:
        laptop.put_file(f"{name}/first", b"x").require_success()
    time.sleep(3)
    for site in ("perth", "kiruna", "calama"):
        drive.peers[f"{site}-{3 if IS_CONTROL else 1}"].kill_process()
    time.sleep(3)

    def move_directory(name):
        if not laptop.put_file(f"{name}/second", b"x").is_success:
            return None
        response = laptop.move_entry(name, f"{name}-moved")
        return (
            response
            if response.is_success
            else laptop.move_entry(name, f"{name}-moved")
        )

    with ThreadPoolExecutor(len(names)) as pool:
        responses = [
            response for response in pool.map(move_directory, names) if response
        ]
    if not responses:
        raise RuntimeError("no save succeeded")
    failures = [str(response) for response in responses if not response.is_success]
    return (
        not failures,
        f"{len(failures)} of {len(responses)} moves of writable directories failed: {set(failures)}",
    )


run_case(
    check_moves,
    150,
    specs=build_server_specs(perth=3, kiruna=3, calama=3) + DEFAULT_LAPTOPS[:1],
)
