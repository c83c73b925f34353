"""`/v1/changes` omits deletions, and `/v1/usage` is wrong, after a file set of more than 6 parts.

Trigger: two file sets each move 4 files by a copy and a deletion: first ordinary files, and then a shapefile.
Expected: a client that replays the changes gets the drive's tree, and the moved shapefile retains no bytes.
With --control each set moves 3 files.
"""

import json
import os

from api_harness import IS_CONTROL, Drive, Peer, build_target, run_case

FILE_COUNT = 3 if IS_CONTROL else 4


def get_json(peer: Peer, route: str, path: str, **parameters: str) -> dict:
    return peer.send_request("GET", build_target(route, path, timeout_ms=50_000, **parameters)).require_success().json


def move_files(peer: Peer, root: str, names: list[str]) -> None:
    copies, deletions = [], []
    for index, name in enumerate(names):
        saved = peer.put_file(f"{root}/old/{name}", os.urandom(10_000 + index)).require_success().json
        source = {"file_id": saved["file_id"], "version": saved["version"]}
        copies.append({"path": f"{root}/new/{name}", "size": 0, "change": {"copy": source}})
        deletions.append({"path": saved["path"], "size": 0, "change": "delete", "base_etag": saved["etag"]})
    body = "".join(json.dumps(part) + "\n" for part in copies + deletions)
    peer.send_request("POST", "/v1/file-sets", body).require_success()


def replay_changes(peer: Peer, root: str) -> set[str]:
    """Returns the paths of the files that exist according to `/v1/changes`."""
    paths = set()
    for change in reversed(get_json(peer, "changes", root, walk="false")["versions"]):
        paths.discard(change.get("moved_from"))
        if change["deleted"]:
            paths.discard(change["path"])
        elif change["kind"] == "file":
            paths.add(change["path"])
    return paths


def check_catalog(drive: Drive) -> tuple[bool, str]:
    ana = drive.peers["ana-laptop"]
    move_files(ana, "scans", ["a.las", "b.las", "c.las", "d.las"][:FILE_COUNT])
    move_files(ana, "maps", ["roads.shp", "roads.shx", "roads.dbf", "roads.prj"][:FILE_COUNT])
    omitted_paths = sorted(path for path in replay_changes(ana, "scans") if "/old/" in path)
    retained_bytes = get_json(ana, "usage", "maps")["retained_bytes"]
    finding = f"the changes omit the deletions of {omitted_paths}; retained_bytes is {retained_bytes}, expected 0"
    return not omitted_paths and retained_bytes == 0, finding


run_case(check_catalog)
