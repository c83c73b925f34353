"""A listing by any rclone of the user moves the ranges of an open download to the listed version.

Trigger: rclone reads the first byte of a file, a colleague saves equally long content, and rclone lists the directory.
Expected: the range after a seek to the second half is of the first version, or is refused. With --control nothing is listed.
"""

from cli_harness import IS_CONTROL, run_case, wait_until


def check_case(drive):
    ana = drive.ana

    def send_request(method, path, headers):
        return ana.send_webdav_request(method, path, None, {"User-Agent": "rclone/v1.60", **headers})

    ana.save_file("job/grid", "aaaa")
    send_request("PROPFIND", "job", {"Depth": "1"})
    first_byte = send_request("GET", "job/grid", {"Range": "bytes=0-0"})
    drive.ben.run_cli("put", "--force", "-", "job/grid", input="bbbb", check=True)
    wait_until(lambda: ana.read_file("job/grid") == "bbbb", "ana's peer has the new version")
    if not IS_CONTROL:
        send_request("PROPFIND", "job", {"Depth": "1"})
    second_half = send_request("GET", "job/grid", {"Range": "bytes=2-3"})
    content = first_byte.body + second_half.body
    return second_half.status >= 400 or content == b"aaa", f"the two ranges have {content!r}"


run_case(check_case)
