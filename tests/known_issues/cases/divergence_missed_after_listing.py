#!/usr/bin/env python3
"""After an atomic snapshot of every server (copied under SIGSTOP), a colleague creates a file that the laptop reads. The laptop then reads 30 files from before the
backup. All servers are restored, and the colleague creates the file again with other content.

Right result: the laptop's `latest` read gives the new content, or fails, or it reports `history_diverged`. `--control` omits the 30 reads.
"""

import shutil
import signal
import time

from operator_harness import IS_CONTROL, require_true, run_case


def check_case(drive):
    drive.provision_fleet()
    servers, server, laptop = drive.servers, drive.servers[0], drive.laptops[0]
    drive.start_peers(servers)
    old_paths = [f"archive/{index}.txt" for index in range(30)]
    for path in [*old_paths, "job/readme.txt"]:
        require_true(server.save_file(path, b"old").is_success, f"the save of {path} failed")
    drive.start_peers([laptop])
    time.sleep(5)
    for peer in servers:
        peer.process.send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    for peer in servers:
        shutil.copytree(peer.directory, drive.root / f"backup-{peer.name}", ignore=shutil.ignore_patterns("api.sock"))
    for peer in servers:
        peer.process.send_signal(signal.SIGCONT)
    require_true(server.save_file("job/plan.txt", b"after the backup").is_success, "the save failed")
    require_true(laptop.read_file("job/plan.txt", min_version=1).body == b"after the backup", "the laptop cannot read")
    for path in [] if IS_CONTROL else old_paths:
        require_true(laptop.read_file(path).is_success, f"the read of {path} failed")
    time.sleep(2)
    for peer in servers:
        peer.stop_process(signal.SIGTERM)
    for peer in servers:
        shutil.rmtree(peer.directory)
        shutil.copytree(drive.root / f"backup-{peer.name}", peer.directory)
    drive.start_peers(servers)
    save = server.save_file("job/plan.txt", b"after the restore")
    time.sleep(10)
    response, codes = (
        laptop.read_file("job/plan.txt", consistency="latest", timeout_ms=4000),
        laptop.list_problem_codes(),
    )
    is_wrong = (
        save.is_success
        and response.is_success
        and response.body != b"after the restore"
        and "history_diverged" not in codes
    )
    return (
        not is_wrong,
        f"save: {save}; the laptop reads {response.status} {response.body[:100]!r}; its problems: {codes}",
    )


run_case(check_case, 85)
