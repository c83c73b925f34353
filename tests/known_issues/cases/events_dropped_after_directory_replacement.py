"""An event stream silently omits versions if their directory is replaced or renamed before the events are sent.

Trigger: the subscriber's peer is paused for 5 s. Meanwhile
1. `job/f` gets version 2 and is deleted, `job` is removed, and `staging` is renamed to `job`; the stream has no prefix;
2. `inbox/f` gets version 2, and `inbox` is renamed to `done`; the stream has the prefix `inbox/`.
Expected: each stream has those versions, under any path, or it ends. With --control no directory is renamed.
"""

import time

from api_harness import IS_CONTROL, EventStream, holds_within, run_case


def check_case(drive):
    writer, subscriber = drive.servers[0], drive.peers["ana-laptop"]
    for path in ("job/f", "staging/g", "inbox/f"):
        writer.put_file(path, b"1").require_success()
        subscriber.read_file(path, "local", min_version=1).require_success()
    whole_stream, inbox_stream = EventStream(subscriber, ""), EventStream(subscriber, "inbox/")
    subscriber.pause_process()
    time.sleep(5)
    job_versions = [
        writer.append_file("job/f", b"2").require_success().json,
        writer.delete_file("job/f").require_success().json,
    ]
    writer.send_request("DELETE", "/v1/dirs/job").require_success()
    inbox_versions = [writer.append_file("inbox/f", b"2").require_success().json]
    if not IS_CONTROL:
        writer.move_entry("staging", "job").require_success()
        writer.move_entry("inbox", "done").require_success()
    subscriber.resume_process()

    def list_omissions():
        return [
            f"the stream with prefix {prefix!r} lacks version {version['version']} of {version['path']}"
            for prefix, stream, versions in (("", whole_stream, job_versions), ("inbox/", inbox_stream, inbox_versions))
            for version in versions
            if not stream.is_ended and version["etag"] not in [event["etag"] for event in stream.events]
        ]

    # A stream may wait 60 s for versions before it ends.
    holds_within(lambda: not list_omissions(), 75)
    marker = writer.put_file("inbox/marker", b"x").require_success().json
    time.sleep(2)
    has_continued = all(
        marker["etag"] in [event["etag"] for event in stream.events] for stream in (whole_stream, inbox_stream)
    )
    omissions = list_omissions()
    return (
        not omissions,
        f"{'; '.join(omissions) or 'no version is omitted'}; both streams deliver a later version: {has_continued}",
    )


run_case(check_case)
