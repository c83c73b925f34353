"""A removed member still reads later versions by WebDAV, since all users of a server share its `files-token`.

Trigger: Ben uses the WebDAV address of his site's server. The admin removes him, and Ana saves a new version.
Expected: his next request is refused, also with his own token, and his event stream ends. Ana's token and monitoring still work.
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


def open_route(token: str, target: str) -> http.client.HTTPResponse:
    connection = http.client.HTTPConnection("127.0.0.1", API_PORT, timeout=90)
    connection.request("GET", target, headers={"Authorization": f"Bearer {token}"})
    return connection.getresponse()


def check_access(drive: Drive) -> tuple[bool, str]:
    ana, server = drive.peers["ana-laptop"], drive.peers[SERVER_NAME]
    token = (server.data_directory / "files-token").read_text().strip()
    etag = ana.put_file("bid.txt", b"first").require_success().json["etag"]
    server.read_file("bid.txt").require_success()
    assert read_by_webdav("ben", token, "bid.txt") == (200, b"first")
    ana_token, ben_token = (server.run_cli("member", "token", name, check=True).stdout.strip() for name in ("ana", "ben"))
    assert read_by_webdav("ben", ben_token, "bid.txt") == (200, b"first")
    assert open_route(ben_token, "/v1/member-tokens/ana").status == 403
    forged_token = f"{ana_token.split('-')[0]}-{ben_token.split('-')[1]}"
    assert read_by_webdav("ana", forged_token, "bid.txt")[0] == 401
    events = open_route(ben_token, "/v1/events")
    assert events.status == 200
    drive.servers[0].send_request("DELETE", "/v1/members/ben?timeout_ms=90000", timeout_seconds=120).require_success()
    ana.put_file("bid.txt", LATER_CONTENT, etag).require_success()
    server.read_file("bid.txt").require_success()
    replies = [read_by_webdav("ben", known_token, "bid.txt") for known_token in (token, ben_token)]
    if [status for status, _ in replies] != [401, 401]:
        return False, f"after the removal, Ben's requests return {replies}"
    assert b"bid.txt" not in events.read()
    assert read_by_webdav("ana", ana_token, "bid.txt") == (200, LATER_CONTENT)
    assert [open_route(token, target).status for target in ("/metrics", "/v1/status")] == [200, 401]
    return True, "Ben's requests are refused"


run_case(check_access, peer_settings={SERVER_NAME: f'api = "127.0.0.1:{API_PORT}"'})
