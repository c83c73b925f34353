"""A WebDAV `MOVE` over a directory that an outage interrupts leaves the destination's files deleted.

Trigger: all servers are paused once the first file of the destination is deleted, and resume after the reply.
Expected: the destination has all of its own files, or those of the source. With --control no server is paused.
"""

import signal
from concurrent.futures import ThreadPoolExecutor

from cli_harness import IS_CONTROL, SERVER_NAMES, run_case, wait_until

FILE_COUNT = 300


def check_case(drive):
    ana = drive.ana
    (ana.home / "current").mkdir()
    for index in range(FILE_COUNT):
        (ana.home / f"current/f{index:03}").write_text(str(index))
    ana.run_cli("put", "-r", "current", check=True)
    ana.save_file("next/plan.txt", "plan")
    servers = [] if IS_CONTROL else [drive.peers[name] for name in SERVER_NAMES]
    with ThreadPoolExecutor() as executor:
        headers = {"Destination": f"{ana.webdav_url}current", "Overwrite": "T"}
        move = executor.submit(ana.send_webdav_request, "MOVE", "next", None, headers)
        wait_until(lambda: ana.send_webdav_request("HEAD", "current/f000").status == 404, "current/f000 is deleted")
        for server in servers:
            server.send_signal(signal.SIGSTOP)
        status = move.result().status
    for server in servers:
        server.send_signal(signal.SIGCONT)
    wait_until(lambda: ana.list_names(), "the outage ends", 40)
    names = ana.list_names("current")
    return names == ["plan.txt"] or len(
        names
    ) == FILE_COUNT, f"status {status}; the destination has {len(names)} of {FILE_COUNT} files"


run_case(check_case)
