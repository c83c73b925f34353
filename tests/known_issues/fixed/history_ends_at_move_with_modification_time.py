"""A history does not follow a move that sets the modification time, if the file is empty or has an older key.

Trigger: a file is saved, a member is removed, and the file is moved with `Meshdrive-Modified-Ns`. So is an empty file.
Expected: the history of each new path has the version at the old path. With --control the header is absent.
"""

import json
import os

from api_harness import IS_CONTROL, Drive, build_target, run_case

HEADERS = {"Content-Type": "application/json", "Meshdrive-Modified-Ns": None if IS_CONTROL else "1700000000000000000"}


def check_histories(drive: Drive) -> tuple[bool, str]:
    ana = drive.peers["ana-laptop"]
    ana.put_file("job/scan.las", os.urandom(100_000)).require_success()
    drive.servers[0].send_request("DELETE", "/v1/members/ben?timeout_ms=90000", timeout_seconds=120).require_success()
    ana.put_file("job/empty.txt", b"").require_success()
    omitted_paths = []
    for path in ("job/scan.las", "job/empty.txt"):
        body = json.dumps({"from": path, "to": f"{path}.moved", "from_etag": ana.get_etag(path)})
        ana.send_request("POST", "/v1/moves", body, HEADERS).require_success()
        target = build_target("history", f"{path}.moved", moves="follow", consistency="latest")
        versions = ana.send_request("GET", target).require_success().json["versions"]
        if path not in [version["path"] for version in versions]:
            omitted_paths.append(path)
    return not omitted_paths, f"the histories of the moved files omit the versions at {omitted_paths}"


run_case(check_histories)
