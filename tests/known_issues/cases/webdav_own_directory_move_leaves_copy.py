"""After a user's own `MOVE` over a directory, her editor's next save leaves a conflict copy of her own version.

Trigger: an editor reads a file, another program of the user replaces its directory, and the editor reads and rewrites it.
Expected: no conflict copy. With --control the editor itself replaces the directory.
"""

from cli_harness import IS_CONTROL, run_case


def check_case(drive):
    ana, mover = drive.ana, "editor" if IS_CONTROL else "explorer"
    for program, method, path, body in [
        ("editor", "MKCOL", "job", None),
        ("editor", "PUT", "job/plan", "a b"),
        ("editor", "GET", "job/plan", None),
        (mover, "MKCOL", "next", None),
        (mover, "PUT", "next/plan", "c d"),
        (mover, "MOVE", "next", None),
        ("editor", "GET", "job/plan", None),
        ("editor", "PUT", "job/plan", "e f"),
    ]:
        headers = {"User-Agent": program, "Destination": f"{ana.webdav_url}job"}
        status = ana.send_webdav_request(method, path, body, headers).status
        if status >= 300:
            raise RuntimeError(f"{method} {path} got {status}")
    names = ana.list_names("job")
    return names == ["plan"], f"the directory has {names}"


run_case(check_case)
