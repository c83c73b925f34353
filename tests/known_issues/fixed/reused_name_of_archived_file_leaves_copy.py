"""A new file at the path of an archived one gets a needless conflict copy of the archived file.

Trigger: Ben edits Ana's `job/plan`. Ana reads it, renames `job` to `archive` through WebDAV, and starts a new
`job/plan`. On the mount, both users in turn rename `report` away and create it again.
Expected: no conflict copy, since the renamed files keep Ben's content. With --control Ben changes nothing.
"""

from cli_harness import IS_CONTROL, run_case
from client_support import wait_for_newest_version


def check_case(drive):
    ana, ben = drive.ana, drive.ben

    def send_request(method, path, body=None, headers=None):
        status = ana.send_webdav_request(method, path, body, headers).status
        if status >= 300:
            raise RuntimeError(f"{method} {path} returned {status}")

    send_request("MKCOL", "job")
    send_request("PUT", "job/plan", "first\n")
    if not IS_CONTROL:
        ben.save_file("job/plan", "first\nby ben\n")
    send_request("GET", "job/plan")
    send_request("MOVE", "job", headers={"Destination": "/dav/archive"})
    send_request("MKCOL", "job")
    send_request("PUT", "job/plan", "next job\n")

    for user in (ana, ben):
        user.start_mount()
    ana.run_program("sh", "-c", "seq 9 > drive/report", check=True)
    for user in (ana,) if IS_CONTROL else (ben, ana):
        wait_for_newest_version(user, "report")
        script = f"mv drive/report drive/report-{user.name} && echo by {user.name} > drive/report"
        user.run_program("sh", "-c", script, check=True)
    copy_names = [
        name for name in ben.list_names("job") + ben.list_names() if "(version" in name
    ]
    return not copy_names, f"conflict copies: {copy_names}"


run_case(check_case)
