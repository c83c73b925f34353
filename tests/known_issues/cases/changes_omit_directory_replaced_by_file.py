"""`GET /v1/changes` (`log -r`) omits every version below a deleted directory once a file has taken its name.

Trigger: the directory job/export is deleted, and a file is saved as job/export.
Expected: the changes of job include the deletion of job/export/points.csv. With --control the file gets another name.
"""

from api_harness import IS_CONTROL, build_target, run_case


def check_changes(drive):
    peer = drive.peers["ana-laptop"]
    peer.put_file("job/export/points.csv", b"points").require_success()
    peer.send_request("DELETE", build_target("trees", "job/export")).require_success()
    peer.put_file("job/export2" if IS_CONTROL else "job/export", b"archive").require_success()
    reply = peer.send_request("GET", build_target("changes", "job", consistency="latest")).require_success().json
    versions = [(version["path"], version["version"]) for version in reply["versions"]]
    return ("job/export/points.csv", 2) in versions, f"truncated {reply['truncated']}, versions {versions}"


run_case(check_changes)
