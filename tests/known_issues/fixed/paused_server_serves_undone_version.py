"""A server that was paused while the others were restored must stop answering `local` reads with an undone version.

Trigger: 6 of 7 servers are restored to version 1 of a file and save version 2 again. The seventh, which has the undone
version 2 and is no acceptor, resumes afterwards.
Expected: its `local` reads give the new content within 6 s, and from then on. Until it reaches another server, it
cannot tell the restore from a partition. With --control it restarts instead.
"""

import shutil
import signal
import time

from operator_harness import IS_CONTROL, SITES, require_true, run_case, wait_until


def check_case(drive):
    settings = 'shard_count = 16\n[[site]]\nname = "remote"\nlink = "geo"\n'
    drive.start_fleet((*SITES, *SITES, "remote"), (), drive_settings=settings)
    servers, remote = drive.servers[:6], drive.servers[6]
    base = {"If-Match": servers[0].save_file("plan", b"base").parse_json()["etag"]}
    time.sleep(3)
    for server in drive.servers:
        server.process.send_signal(signal.SIGSTOP)
    for server in drive.servers:
        backup = drive.root / f"backup-{server.name}"
        shutil.copytree(server.directory, backup, ignore=shutil.ignore_patterns("api.sock"))
    for server in drive.servers:
        server.process.send_signal(signal.SIGCONT)
    require_true(remote.save_file("plan", b"undone", base).is_success, "the save before the restore failed")
    remote.process.send_signal(signal.SIGSTOP)
    for server in servers:
        server.stop_process(signal.SIGTERM)
    for server in servers:
        shutil.rmtree(server.directory)
        shutil.copytree(drive.root / f"backup-{server.name}", server.directory)
    drive.start_peers(servers)
    require_true(servers[0].save_file("plan", b"new", base).is_success, "the save after the restore failed")
    time.sleep(5)
    if IS_CONTROL:
        remote.stop_process(signal.SIGKILL)
        remote.start_process()
    else:
        remote.process.send_signal(signal.SIGCONT)

    def read_content():
        return remote.read_file("plan", consistency="local", timeout_ms=3000).body

    is_replaced = wait_until(lambda: read_content() == b"new", 6)
    is_wrong = wait_until(lambda: read_content() == b"undone", 3)
    return is_replaced and not is_wrong, f"a `local` read gave the new version: {is_replaced}; and then the undone one: {is_wrong}"


run_case(check_case, 85)
