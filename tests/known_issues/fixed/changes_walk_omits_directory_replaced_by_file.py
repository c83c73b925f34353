"""Without the catalog, /v1/changes and `log -r` omit the history of a deleted directory whose path a file now has.

The case saves job/a/plan, deletes the tree job/a, moves another directory to job/a and away again, and saves a file as job/a.
It compares the catalog's changes with those of
a walk (`consistency=offline`), which also answers when no catalog does. Expected: both list the 2 versions of job/a/plan.
--control saves the file as job/b.
"""

from api_harness import IS_CONTROL, build_server_specs, build_target, run_case, time


def list_changes(peer, **parameters):
    response = peer.send_request("GET", build_target("changes", "job", **parameters)).require_success()
    if response.json["truncated"]:
        raise RuntimeError("the list of changes is truncated")
    return sorted((version["path"], version["version"]) for version in response.json["versions"])


def check_changes(drive):
    server = drive.servers[0]
    server.put_file("job/a/plan", b"plan").require_success()
    server.send_request("DELETE", build_target("trees", "job/a")).require_success()
    server.put_file("job/other/notes", b"notes").require_success()
    server.move_entry("job/other", "job/a").require_success()
    server.move_entry("job/a", "job/c").require_success()
    server.put_file("job/b" if IS_CONTROL else "job/a", b"file").require_success()
    time.sleep(3)
    catalog_changes = list_changes(server, walk="false")
    walk_changes = list_changes(server, consistency="offline")
    return catalog_changes == walk_changes, f"catalog: {catalog_changes}; walk: {walk_changes}"


run_case(check_changes, 120, specs=build_server_specs(perth=2, kiruna=2, calama=1))
