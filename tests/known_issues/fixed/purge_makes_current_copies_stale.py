"""After a purge of overwritten bytes, an edit of the newest content is refused as stale.

Trigger: Ana reads the newest version through the mount, WebDAV and `get`. An admin purges version 1, which saves
the same content as a new version. Ana saves her edits, and reads a file that she had opened on the mount before.
Expected: each edit is saved, and the read succeeds. With --control nothing is purged.
"""

import random

from cli_harness import IS_CONTROL, run_case
from client_support import get_error_name, wait_for_newest_version

PATHS = ("mount", "webdav", "put", "open")


def check_case(drive):
    ana, ben = drive.ana, drive.ben
    mount_point = ana.start_mount()
    ben_mount_point = ben.start_mount()
    for path in PATHS:
        ben.save_file(path, random.Random(path).randbytes(300_000).hex())
        with open(ben_mount_point / path, "r+b") as file:
            file.write(b"public")
        wait_for_newest_version(ben, path)
    ana.run_program("cp", mount_point / "mount", "mount", check=True)
    webdav_content = ana.send_webdav_request("GET", "webdav").body
    ana.run_cli("get", "put", check=True)
    open_file = open(mount_point / "open", "rb")
    if not IS_CONTROL:
        for path in PATHS:
            drive.run_on_peer("perth-1", "purge", path, 1, check=True)
            wait_for_newest_version(ben, path)
    ana.run_program("sh", "-c", "echo ana >> mount; echo ana >> put", check=True)
    is_saved = {
        "mount": ana.run_program("cp", "mount", mount_point).returncode == 0,
        "webdav": ana.send_webdav_request(
            "PUT", "webdav", webdav_content + b"ana\n"
        ).status
        == 204,
        "put": ana.run_cli("put", "put").returncode == 0,
    }
    with open_file:
        is_read = get_error_name(open_file.read) is None
    return all(is_saved.values()) and is_read, f"saved: {is_saved}, read: {is_read}"


run_case(check_case)
