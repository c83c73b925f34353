#!/usr/bin/env python3
"""After a backup of every server, a laptop saves version 2 of pinned files and is switched off. All servers are restored, and a
colleague saves versions 2 and 3. The laptop starts. docs/disasters.md: it "reports `history_diverged` and disconnects, so that its pins
and cache keep their content", and step 1 copies them with `get -r --consistency offline`.

Right result: that copy has the laptop's version 2 of every file. With `--control` the colleague saves only version 2.
"""

import collections
import shutil
import signal
import sys
import time

from operator_harness import IS_CONTROL, require_true, run_case, wait_until_healthy

ONLY_COPY = b"saved after the backup"


def check_case(drive):
    drive.start_fleet()
    servers, server, laptop = drive.servers, drive.servers[0], drive.laptops[0]
    paths = [f"job/{index}.txt" for index in range(10)]
    etags = {path: laptop.save_file(path, b"before the backup").parse_json()["etag"] for path in paths}
    require_true(laptop.run_cli("pin", "job").returncode == 0, "the pin failed")
    time.sleep(4)
    is_snapshot = "--stopped-backup" not in sys.argv
    for peer in servers:
        peer.process.send_signal(signal.SIGSTOP) if is_snapshot else peer.stop_process(signal.SIGTERM)
    time.sleep(0.2)
    for peer in servers:
        shutil.copytree(peer.directory, drive.root / f"backup-{peer.name}", ignore=shutil.ignore_patterns("api.sock"))
    for peer in servers:
        peer.process.send_signal(signal.SIGCONT) if is_snapshot else peer.start_process()
    wait_until_healthy(servers + [laptop], 15, 1)
    for path, etag in etags.items():
        require_true(
            laptop.save_file(path, ONLY_COPY, {"If-Match": etag}).is_success, f"the overwrite of {path} failed"
        )
    time.sleep(2)
    for peer in [laptop, *servers]:
        peer.stop_process(signal.SIGTERM)
    for peer in servers:
        shutil.rmtree(peer.directory)
        shutil.copytree(drive.root / f"backup-{peer.name}", peer.directory)
    drive.start_peers(servers)
    for path in paths * (1 if IS_CONTROL else 2):
        require_true(
            server.run_cli("put", "--force", "-", path, input="after the restore").returncode == 0,
            f"the put of {path} failed",
        )
    laptop.start_process()
    time.sleep(8)
    codes = laptop.list_problem_codes()
    result = laptop.run_cli("get", "-r", "--consistency", "offline", "job", drive.root / "copy")
    contents = collections.Counter(path.read_bytes() for path in (drive.root / "copy").rglob("*.txt"))
    old_version = laptop.read_file(paths[0], consistency="offline", version=2, timeout_ms=2000)
    return contents[ONLY_COPY] == len(paths), (
        f"problems: {codes}; get -r exits with {result.returncode} {result.stderr[-200:]!r} and copies {dict(contents)}; "
        f"an offline read of version 2: {old_version.status} {old_version.body[:120]!r}"
    )


run_case(check_case, 85)
