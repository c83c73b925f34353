"""`get -r` through a server leaves NAME.local-1 for unedited files if that server restarts meanwhile.

Trigger: the server is restarted while `get -r` replaces 300 files. It is a race, so there are up to 6 rounds.
Expected: no copies, and the new content. With --control the server does not restart. With --term it gets SIGTERM.
"""

import signal
import subprocess
import sys
import time

from operator_harness import BINARY, IS_CONTROL, SITES, map_concurrently, require_true, run_case, wait_until

FILE_COUNT = 300


def check_case(drive):
    drive.start_fleet(SITES * 2, (), drive_settings="shard_count = 16")
    writer, server = drive.servers[:2]
    paths = [f"job/d{index % 10}/f{index}" for index in range(FILE_COUNT)]
    headers = dict.fromkeys(paths)

    def save_files(content):
        def save_file(path):
            response = writer.save_file(path, content + path.encode(), headers[path], timeout_ms=30000)
            headers[path] = {"If-Match": response.parse_json()["etag"]}

        map_concurrently(save_file, paths)
        time.sleep(1.5)

    save_files(b"first")
    require_true(server.run_cli("get", "-r", "job", "job").returncode == 0, "the first get failed")
    for round_index in range(6):
        content = b"round %d" % round_index
        save_files(content)
        arguments = [BINARY, "-d", server.directory, "get", "-r", "job", "job"]
        process = drive.start_process(arguments, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        wait_until(lambda: any((drive.root / path).read_bytes().startswith(content) for path in paths), 20, 0.005)
        if not IS_CONTROL:
            server.stop_process(signal.SIGTERM if "--term" in sys.argv else signal.SIGKILL)
            drive.start_peers([server])
        notices = process.communicate()[1]
        copy_count = len(list((drive.root / "job").rglob("*.local-*")))
        if copy_count:
            return False, f"round {round_index}: exit code {process.returncode}, {copy_count} copies; {notices[-170:]!r}"
    return True, "no copies in 6 rounds"


run_case(check_case, 150)
