"""After a restore of 5 of 6 servers, `log` lists each file whose newest content the restore has lost.

Trigger: files were saved 40 times since the backup, and the sixth server hands back their heads but holds only some contents.
With --control they were saved 3 times.
Expected: `log` lists the versions, so that a user can choose one for `meshdrive restore`.
"""

import os
import shutil
import signal
import time

from operator_harness import IS_CONTROL, SITES, log_message, map_concurrently, run_case


def check_case(drive):
    drive.start_fleet(SITES * 2, (), drive_settings="shard_count = 16")
    server, paths = drive.servers[0], [f"job-{index}/plan" for index in range(32)]
    etags = [server.save_file(path, b"old").parse_json()["etag"] for path in paths]
    time.sleep(2)
    for peer in drive.servers:
        peer.process.send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    for peer in drive.servers:
        shutil.copytree(peer.directory, drive.root / f"backup-{peer.name}", ignore=shutil.ignore_patterns("api.sock"))
    for peer in drive.servers:
        peer.process.send_signal(signal.SIGCONT)

    def save_versions(item):
        path, etag = item
        for _ in range(3 if IS_CONTROL else 40):
            etag = server.save_file(path, os.urandom(20_000), {"If-Match": etag}).parse_json()["etag"]

    map_concurrently(save_versions, zip(paths, etags))
    time.sleep(3)
    for peer in drive.servers:
        peer.stop_process(signal.SIGTERM)
    for peer in drive.servers[:-1]:
        shutil.rmtree(peer.directory)
        shutil.copytree(drive.root / f"backup-{peer.name}", peer.directory)
    drive.start_peers(drive.servers)
    time.sleep(12)
    results = map_concurrently(lambda path: server.run_cli("log", path, "--timeout", "3s"), paths, 32)
    errors = {path: result.stderr for path, result in zip(paths, results) if result.returncode}
    for path in list(errors)[:1]:
        log_message("version 1:", server.read_file(path, version=1, timeout_ms=3000))
        result = server.run_cli("restore", path, "1", "--timeout", "3s")
        log_message("restore of version 1:", result.returncode, result.stderr)
    return not errors, f"`log` fails for {len(errors)} of {len(paths)} files: {list(errors.values())[:1]}"


run_case(check_case, 150)
