"""A WebDAV COPY over a directory succeeds with a mix of two trees, if a colleague replaces its source during the listing.

Trigger: while Ana's COPY lists `current`, Ben moves `current` to `previous` and `next` to `current`. Her link stalls for those two moves.
Expected: the copy has the files of one tree, or the request fails. With --control Ben moves `next` to `other`.
"""

import base64
import http.client
import time

from api_harness import IS_CONTROL, build_target, drop_packets, read_response, run_case

DEPTH, ATTEMPT_COUNT, API_PORT = 50, 3, 7401


def run_attempt(drive, root):
    ana, ben = drive.peers["ana-laptop"], drive.peers["ben-laptop"]
    relative_paths = ["d/" * depth + "points.csv" for depth in range(DEPTH)]
    for path in relative_paths:
        ana.put_file(f"{root}/current/{path}", b"ana").require_success()
        ben.put_file(f"{root}/next/{path}", b"ben").require_success()
    ana.put_file(f"{root}/copy/points.csv", b"old").require_success()
    durations = []
    for _ in range(3):
        start_time = time.monotonic()
        ana.send_request("DELETE", build_target("trees", f"{root}/current", dry_run="true")).require_success()
        durations.append(time.monotonic() - start_time)
    credentials = base64.b64encode(b"ana:" + (ana.data_directory / "api-token").read_bytes().strip()).decode()
    connection = http.client.HTTPConnection("127.0.0.1", API_PORT, timeout=100)
    headers = {"Authorization": f"Basic {credentials}", "Destination": f"/dav/{root}/copy/"}
    connection.request("COPY", f"/dav/{root}/current/", None, headers)
    time.sleep(min(durations) / 4)
    drop_packets([(ana, peer) for peer in drive.peers.values() if peer is not ana])
    destination = f"{root}/other" if IS_CONTROL else f"{root}/current"
    if not IS_CONTROL:
        ben.move_entry(f"{root}/current", f"{root}/previous").require_success()
    ben.move_entry(f"{root}/next", destination).require_success()
    drop_packets([])
    status = read_response(connection).status
    return status, sum(ben.read_file(f"{root}/copy/{path}").body == b"ben" for path in relative_paths)


def check_case(drive):
    results = [run_attempt(drive, f"attempt-{index}") for index in range(ATTEMPT_COUNT)]
    return all(count in (0, DEPTH) or status != 204 for status, count in results), f"(status, files from Ben's tree among the copy's {DEPTH}): {results}"


run_case(check_case, peer_settings={"ana-laptop": f'api = "127.0.0.1:{API_PORT}"'})
