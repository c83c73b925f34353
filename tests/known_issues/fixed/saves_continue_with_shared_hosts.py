"""Six servers run on three hosts, and one of them crashes.

Expected: saves succeed in every shard, although a host may have no other acceptor of it.
"""

from api_harness import DEFAULT_SERVERS, Drive, run_case, wait_until

DIRECTORY_COUNT = 32


def check_saves(drive: Drive) -> tuple[bool, str]:
    laptop = drive.peers["ana-laptop"]
    for index in range(DIRECTORY_COUNT):
        laptop.put_file(f"directory-{index}/before", b"1").require_success()
    drive.peers["kiruna-1"].kill_process()
    wait_until(lambda: "kiruna-1" in str(laptop.get_status().get("problems")), "the laptop reports the crash", 60)
    responses = [laptop.put_file(f"directory-{index}/after", b"2") for index in range(DIRECTORY_COUNT)]
    failures = [str(response) for response in responses if not response.is_success]
    return not failures, f"{len(failures)} of {DIRECTORY_COUNT} saves failed: {failures[:1]}"


run_case(check_saves, peer_settings={spec.name: f'host = "{spec.site}"' for spec in DEFAULT_SERVERS})
