"""After an outage, a stream omits files that were saved under its prefix in a directory that had been moved there.

Trigger: a server with a subscription to `inbox/` is paused for 12 s. Meanwhile directories are renamed into `inbox`, and
afterwards a new file is saved in each. The files stay at those paths.
Expected: the stream has an event for each file, or ends. With --control the directories are moved before the pause.
"""

import time

from api_harness import IS_CONTROL, EventStream, holds_within, run_case

DIRECTORY_COUNT = 30


def check_case(drive):
    writer, subscriber = drive.servers[0], drive.servers[1]
    names = [f"job{index}" for index in range(DIRECTORY_COUNT)]
    for path in ["inbox", *names]:
        writer.send_request("PUT", f"/v1/dirs/{path}").require_success()

    def move_directories():
        for name in names:
            writer.move_entry(name, f"inbox/{name}").require_success()

    if IS_CONTROL:
        move_directories()
    time.sleep(2)
    stream = EventStream(subscriber, "inbox/")
    subscriber.pause_process()
    time.sleep(10)
    if not IS_CONTROL:
        move_directories()
    paths = {writer.put_file(f"inbox/{name}/scan", b"x").require_success().json["path"] for name in names}
    time.sleep(2)
    subscriber.resume_process()

    def list_missing_paths():
        return [] if stream.is_ended else sorted(paths - {event["path"] for event in stream.events})

    # A stream may wait 60 s for versions before it ends.
    holds_within(lambda: not list_missing_paths(), 75)
    missing_paths = list_missing_paths()
    readable_count = sum(subscriber.read_file(path, "local").is_success for path in missing_paths)
    return not missing_paths, (
        f"{len(missing_paths)} of {len(paths)} files have no event; the subscriber's peer reads "
        f"{readable_count} of those; the stream has ended: {stream.is_ended}"
    )


run_case(check_case)
