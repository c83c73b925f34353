"""A laptop that loses its servers just after a reply refuses a `local` listing with a short timeout.

Trigger: Ana lists a directory, all servers are paused at once, and she lists it again with `timeout_ms=2000`.
Expected: the stored listing. With --control the timeout is 10 s.
"""

from api_harness import IS_CONTROL, build_target, run_case


def check_case(drive):
    ana = drive.peers["ana-laptop"]
    ana.put_file("job/plan", b"x").require_success()
    ana.send_request("GET", build_target("dirs", "job")).require_success()
    for name, peer in drive.peers.items():
        if not name.endswith("-laptop"):
            peer.pause_process()
    reply = ana.send_request("GET", build_target("dirs", "job", timeout_ms=10_000 if IS_CONTROL else 2000))
    return reply.is_success, f"the listing got {reply}"


run_case(check_case)
