"""A removed member still reads later versions by WebDAV, since all users of a server share its `files-token`.

Trigger: Ben uses the WebDAV address of his site's server. The admin removes him, and Ana saves a new version.
Expected: his next request is refused.
"""

import base64
import contextlib
import http.client

from api_harness import Drive, run_case

SERVER_NAME, API_PORT = "kiruna-1", 7401
LATER_CONTENT = b"saved after the removal"


def read_by_webdav(user_name: str, token: str, path: str) -> tuple[int, bytes]:
    credentials = base64.b64encode(f"{user_name}:{token}".encode()).decode()
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", API_PORT, timeout=90)) as connection:
        connection.request("GET", f"/dav/{path}", headers={"Authorization": f"Basic {credentials}"})
        response = connection.getresponse()
        return response.status, response.read()


def check_access(drive: Drive) -> tuple[bool, str]:
    ana, server = drive.peers["ana-laptop"], drive.peers[SERVER_NAME]
    token = (server.data_directory / "files-token").read_text().strip()
    etag = ana.put_file("bid.txt", b"first").require_success().json["etag"]
    server.read_file("bid.txt").require_success()
    assert read_by_webdav("ben", token, "bid.txt") == (200, b"first")
    drive.servers[0].send_request("DELETE", "/v1/members/ben?timeout_ms=90000", timeout_seconds=120).require_success()
    ana.put_file("bid.txt", LATER_CONTENT, etag).require_success()
    server.read_file("bid.txt").require_success()
    status, content = read_by_webdav("ben", token, "bid.txt")
    return content != LATER_CONTENT, f"after the removal, Ben's GET returns {status} {content[:100]!r}"


run_case(check_access, peer_settings={SERVER_NAME: f'api = "127.0.0.1:{API_PORT}"'})
