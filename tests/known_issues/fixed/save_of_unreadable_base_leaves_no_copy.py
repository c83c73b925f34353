"""A stale save through the mount, WebDAV or `sync` leaves no conflict copy if its base is purged or has expired.

Trigger: Ana saves version 1 and keeps a copy. Ben deletes a row, and an admin purges version 1. Ana reads the newest
version, and saves her edited copy over it.
Expected: a refusal or a conflict copy, since the comparison cannot run. With --control nothing is purged.
"""

from cli_harness import IS_CONTROL, run_case, wait_until
from client_support import run_sync_pass, wait_for_newest_version

NAMES = ("mount", "webdav", "sync")
NEWEST_CONTENT = "".join(f"row {index}\n" for index in range(30))
FIRST_CONTENT = "secret\n" + NEWEST_CONTENT


def check_case(drive):
    ana, ben = drive.ana, drive.ben
    ana.run_cli("mkdir", "north", check=True)
    mount_point, local_path = ana.start_mount(), ana.home / "north" / "sync"
    local_path.parent.mkdir()

    def save_files(content):
        (ana.home / "copy").write_text(content)
        ana.run_program("cp", "copy", mount_point / "north" / "mount")
        ana.send_webdav_request("PUT", "north/webdav", content)
        local_path.write_text(content)
        run_sync_pass(ana)

    save_files(FIRST_CONTENT)
    for name in NAMES:
        path = f"north/{name}"
        wait_for_newest_version(ana, path)
        ben.save_file(path, NEWEST_CONTENT)
        if not IS_CONTROL:
            drive.run_on_peer("perth-1", "purge", path, 1, check=True)
            wait_until(lambda: ana.run_cli("cat", "--version", 1, path).returncode != 0, "version 1 is purged")
    run_sync_pass(ana)
    wait_until(lambda: ana.run_program("cat", mount_point / "north" / "mount").stdout == NEWEST_CONTENT, "a read")
    ana.send_webdav_request("GET", "north/webdav")
    local_path.read_text()
    save_files(FIRST_CONTENT + "by ana\n")
    names = [name for name in ben.list_names("north") if ben.read_file(f"north/{name}") == NEWEST_CONTENT]
    return len(names) == len(NAMES), f"Ben's edits are in {names}"


run_case(check_case)
