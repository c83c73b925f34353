"""In the root directory, a move accepts the epoch of an ended lease of `to` if the live lease of `from` has that number.

Trigger: Ana leases and releases `to`, leases `from`, and moves with the first lease's epoch in `Meshdrive-Lease-Epoch`.
Expected: the move is refused. With --control both files are in a directory.
"""

import json

from api_harness import IS_CONTROL, build_target, run_case


def check_case(drive):
    ana = drive.peers["ana-laptop"]
    source, destination = ("job/from", "job/to") if IS_CONTROL else ("from", "to")
    etags = [ana.put_file(path, b"x").require_success().json["etag"] for path in (source, destination)]
    old_epoch = ana.send_request("POST", build_target("leases", destination)).require_success().json["lease_epoch"]
    headers = {"Content-Type": "application/json", "Meshdrive-Lease-Epoch": str(old_epoch)}
    ana.send_request("DELETE", build_target("leases", destination), None, headers).require_success()
    ana.send_request("POST", build_target("leases", source)).require_success()
    body = json.dumps({"from": source, "to": destination, "from_etag": etags[0], "to_etag": etags[1]})
    reply = ana.send_request("POST", "/v1/moves", body, headers)
    return not reply.is_success, f"the move got {reply}"


run_case(check_case)
