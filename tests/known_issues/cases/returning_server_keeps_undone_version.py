"""A server that was off while the others were restored serves an undone version under the number of a later save.

Trigger: 6 of 7 servers are restored to version 1 of a file and save version 2 again. The seventh, which has the undone
version 2 and is no acceptor, starts afterwards.
Expected: its `latest` read gives the new content or fails. With --control it is restored too.
"""

import shutil
import signal
import time

from operator_harness import IS_CONTROL, SITES, require_true, run_case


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
    for server in drive.servers:
        server.stop_process(signal.SIGTERM)
    for server in drive.servers if IS_CONTROL else servers:
        shutil.rmtree(server.directory)
        shutil.copytree(drive.root / f"backup-{server.name}", server.directory)
    drive.start_peers(servers)
    require_true(servers[0].save_file("plan", b"new", base).is_success, "the save after the restore failed")
    remote.start_process()
    time.sleep(10)
    response = remote.read_file("plan", consistency="latest", timeout_ms=4000)
    return response.body != b"undone", f"the returning server reads {response.status} {response.body[:100]!r}"


run_case(check_case, 85)
