"""Two people with one WebDAV user name share base versions, so a stale save replaces a newer one.

Trigger: two clients with the same user name, program and address read a file through one peer, and then save it in turn.
Expected: the second save is refused, or the first is kept as a conflict copy. With --control the user names differ.
"""

import base64

from cli_harness import IS_CONTROL, run_case


def check_case(drive):
    ana = drive.ana
    ana.save_file("job/notes.txt", "base\n")

    def send_request(user_name, method, body=None):
        credentials = base64.b64encode(f"{user_name}:{ana.read_token()}".encode()).decode()
        headers = {"Authorization": f"Basic {credentials}", "User-Agent": "editor/1.0"}
        return ana.send_webdav_request(method, "job/notes.txt", body, headers).status

    first_name, second_name = "office", "field" if IS_CONTROL else "office"
    statuses = [
        send_request(first_name, "GET"),
        send_request(second_name, "GET"),
        send_request(first_name, "PUT", b"base\nfirst\n"),
    ]
    if max(statuses) >= 300:
        raise RuntimeError(f"the set-up requests got {statuses}")
    status = send_request(second_name, "PUT", b"base\nsecond\n")
    contents = [ana.read_file(f"job/{name}") for name in ana.list_names("job")]
    return "base\nfirst\n" in contents, f"the stale save got {status}; the directory's files have {contents}"


run_case(check_case)
