"""A WebDAV COPY to a new directory answers 201 with a mix of two trees, if its source is replaced after the listing.

Trigger: while Ana's COPY of `current` saves files, Ben replaces `current` with `next` by one atomic MOVE.
Expected: the copy has the files of one tree, or the request fails. With --control Ben moves `next` to `other`.
"""

import collections
from concurrent.futures import ThreadPoolExecutor

from cli_harness import IS_CONTROL, run_case, wait_until

FILE_COUNT, FILE_SIZE = 120, 1 << 19


def check_case(drive):
    ana, ben = drive.ana, drive.ben
    for tree in ("current", "next"):
        (ben.home / tree).mkdir()
        for index in range(FILE_COUNT):
            (ben.home / tree / f"{index}.csv").write_text(tree.ljust(FILE_SIZE))
        ben.run_cli("put", "-r", tree, tree, check=True)
    ana.run_cli("ls", "-r", "--consistency", "latest", check=True)
    with ThreadPoolExecutor(1) as pool:
        copy = pool.submit(ana.send_webdav_request, "COPY", "current/", None, {"Destination": "/dav/copy/"})
        wait_until(lambda: "copy" in ben.list_names(), "the listing has ended")
        destination = "/dav/other/" if IS_CONTROL else "/dav/current/"
        assert ben.send_webdav_request("MOVE", "next/", None, {"Destination": destination}).status in (201, 204)
        status = copy.result().status
    ben.run_cli("get", "-r", "--consistency", "latest", "copy", "copy", check=True)
    counts = collections.Counter(path.read_text().strip() for path in (ben.home / "copy").iterdir())
    return status != 201 or len(counts) == 1, f"status {status}; files of the copy by their tree: {dict(counts)}"


run_case(check_case)
