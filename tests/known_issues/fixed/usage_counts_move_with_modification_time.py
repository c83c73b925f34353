"""`/v1/usage` and `/v1/changes` take a move that sets the modification time for a deletion and a new file.

Trigger: a move with `Meshdrive-Modified-Ns`, as the mount sends for a save by rename such as that of `rsync -a`.
Expected: `retained_bytes` is 0, and the catalog lists the same changes as a walk. With --control the header is absent.
"""

import json
import os

from api_harness import IS_CONTROL, Drive, Peer, build_target, run_case

HEADERS = {"Content-Type": "application/json", "Meshdrive-Modified-Ns": None if IS_CONTROL else "1700000000000000000"}


def get_json(peer: Peer, route: str, **parameters: str) -> dict:
    return peer.send_request("GET", build_target(route, "job", timeout_ms=50_000, **parameters)).require_success().json


def list_changes(peer: Peer, **parameters: str) -> list[tuple[str, int, bool]]:
    changes = get_json(peer, "changes", **parameters)["versions"]
    return [(change["path"], change["version"], change["deleted"]) for change in changes]


def check_catalog(drive: Drive) -> tuple[bool, str]:
    ana = drive.peers["ana-laptop"]
    saved = ana.put_file("job/.scan.las.tmp", os.urandom(1_000_000)).require_success().json
    body = json.dumps({"from": saved["path"], "to": "job/scan.las", "from_etag": saved["etag"]})
    ana.send_request("POST", "/v1/moves", body, HEADERS).require_success()
    retained_bytes = get_json(ana, "usage")["retained_bytes"]
    catalog_changes, walk_changes = list_changes(ana, walk="false"), list_changes(ana, consistency="offline")
    finding = f"retained_bytes is {retained_bytes}; the catalog lists {catalog_changes}, and a walk {walk_changes}"
    return retained_bytes == 0 and catalog_changes == walk_changes, finding


run_case(check_catalog)
