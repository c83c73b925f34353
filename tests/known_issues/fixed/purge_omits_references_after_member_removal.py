"""After a member's removal, `purge` does not name the later versions and renamed files that show the purged bytes.

Trigger: Ana saves two files, and the admin removes Ben. She appends to one file and replaces it, and renames the other.
The admin purges version 1 of both original paths.
Expected: the reports name the versions that show those bytes, or are `incomplete`. With --control nobody is removed.
"""

import json
import os

from api_harness import IS_CONTROL, Drive, run_case

# The purged path, and the path and version that show its bytes.
REFERENCES = [("job/staff.csv", "job/staff.csv", 2), ("job/payroll.csv", "job/archived.csv", 1)]


def check_reports(drive: Drive) -> tuple[bool, str]:
    admin, ana = drive.servers[0], drive.peers["ana-laptop"]
    content_by_path = {path: os.urandom(100_000) for path, _, _ in REFERENCES}
    for path, content in content_by_path.items():
        ana.put_file(path, content).require_success()
    if not IS_CONTROL:
        admin.send_request("DELETE", "/v1/members/ben?timeout_ms=90000", timeout_seconds=120).require_success()
    etag = ana.append_file("job/staff.csv", b"one more line\n").require_success().json["etag"]
    ana.put_file("job/staff.csv", b"cleaned", etag).require_success()
    ana.move_entry("job/payroll.csv", "job/archived.csv").require_success()
    omissions = []
    for path, other_path, other_version in REFERENCES:
        body, headers = json.dumps({"path": path, "version": 1}), {"Content-Type": "application/json"}
        report = admin.send_request("POST", "/v1/purges?timeout_ms=60000", body, headers, 90).require_success().json
        is_named = any(
            reference["path"] == other_path and other_version in reference["versions"]
            for reference in report["references"]
        )
        is_readable = content_by_path[path] in ana.read_file(other_path, version=other_version).body
        if is_readable and not is_named and not report["incomplete"]:
            omissions.append(f"{other_path} version {other_version}")
    return not omissions, f"readable, and not named by a complete report: {omissions}"


run_case(check_reports, 280)
