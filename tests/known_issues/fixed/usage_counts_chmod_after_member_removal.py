"""After a member's removal, a change of a file's mode changes its `content_id`, and `/v1/usage` counts it as retained.

Trigger: a file is saved, an unrelated member is removed, and `PATCH /v1/info` sets the file's mode.
Expected: `retained_bytes` is 0, and both versions have one `content_id`. With --control no member is removed.
"""

from api_harness import IS_CONTROL, Drive, run_case


def check_usage(drive: Drive) -> tuple[bool, str]:
    admin = drive.servers[0]
    saved = admin.put_file("job/plan", b"x" * 100_000).require_success().json
    if not IS_CONTROL:
        admin.send_request("DELETE", "/v1/members/ben?timeout_ms=90000", timeout_seconds=120).require_success()
    changed = admin.send_request("PATCH", "/v1/info/job/plan", b"", {"Meshdrive-Mode": "600"}).require_success().json
    retained_bytes = (
        admin.send_request("GET", "/v1/usage/job?timeout_ms=50000").require_success().json["retained_bytes"]
    )
    has_same_id = saved["content_id"] == changed["content_id"]
    return retained_bytes == 0 and has_same_id, f"retained_bytes is {retained_bytes}; same content_id: {has_same_id}"


run_case(check_usage)
