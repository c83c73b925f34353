"""A save of one byte below 2,000 missing directories, at a valid path of 4,005 bytes, has no reply.

Trigger: that save with `timeout_ms=10000` in an idle drive.
Expected: a reply within 30 s. With --control the path has 20 missing directories.
"""

from api_harness import IS_CONTROL, Drive, build_target, run_case

DIRECTORY_COUNT = 20 if IS_CONTROL else 2000
TIMEOUT_SECONDS = 30


def check_save(drive: Drive) -> tuple[bool, str]:
    target = build_target("files", "deep/" + "a/" * (DIRECTORY_COUNT - 1) + "f", timeout_ms=10_000)
    status = drive.peers["ana-laptop"].send_request("PUT", target, b"x", timeout_seconds=TIMEOUT_SECONDS).status
    return status > 0, f"the status is {status}" if status > 0 else f"no reply in {TIMEOUT_SECONDS} s"


run_case(check_save)
