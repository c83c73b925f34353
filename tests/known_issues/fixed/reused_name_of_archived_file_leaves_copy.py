"""A new file at the path of an archived one gets a needless conflict copy of the archived file.

Trigger: Ben edits Ana's `job/plan`. Ana reads it, renames `job` to `archive` through WebDAV, and starts a new
`job/plan`.
Expected: no conflict copy, since the renamed file keeps Ben's content. With --control Ben changes nothing.
"""

from cli_harness import IS_CONTROL, run_case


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
    copy_names = [name for name in ben.list_names("job") if "(version" in name]
    return not copy_names, f"conflict copies: {copy_names}"


run_case(check_case)
