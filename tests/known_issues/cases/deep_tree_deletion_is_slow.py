"""The requests for the deletion of a tree grow with the square of its depth.

Trigger: a tree of 100 nested directories is deleted.
Expected: the laptop sends at most 100 requests for each directory. With --control the directories are siblings.
"""

from api_harness import IS_CONTROL, Drive, Peer, build_target, run_case

DIRECTORY_COUNT = 100
MAX_REQUESTS_PER_DIRECTORY = 100


def count_requests(peer: Peer) -> float:
    lines = peer.send_request("GET", "/metrics").body.decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith("meshdrive_network_sent_requests_total"))


def check_deletion(drive: Drive) -> tuple[bool, str]:
    laptop = drive.peers["ana-laptop"]
    paths = [f"tree/{index}" for index in range(DIRECTORY_COUNT)] if IS_CONTROL else ["tree" + "/a" * DIRECTORY_COUNT]
    for path in paths:
        laptop.send_request("PUT", build_target("dirs", path)).require_success()
    initial_count = count_requests(laptop)
    laptop.send_request("DELETE", build_target("trees", "tree"), timeout_seconds=200).require_success()
    mean_count = (count_requests(laptop) - initial_count) / DIRECTORY_COUNT
    return mean_count <= MAX_REQUESTS_PER_DIRECTORY, f"{mean_count:.0f} requests for each directory"


run_case(check_deletion)
