"""An acceptor whose losing vote names a later roster must take the decided record from a laptop.

Trigger: two laptops race for one file just after a roster change that only the loser has seen. The loser's vote reaches one
acceptor, which is then cut off from the other servers. Two other acceptors crash. The winner's laptop reaches the remaining 3.
With --control the roster does not change. With --heal the acceptor reaches the other servers again.
Expected (G7): the laptop reads the file with `latest` and saves it.
"""

import concurrent.futures
import itertools
import json
import sys
import time

from api_harness import IS_CONTROL, PeerSpec, build_server_specs, build_target, drop_packets, run_case, wait_until

SPECS = build_server_specs(perth=2, kiruna=2, calama=1) + [
    PeerSpec("winner", "ana", "perth", "laptop"),
    PeerSpec("loser", "ben", "calama", "laptop"),
]


def save_file(peer, path, content, etag, timeout_ms):
    return peer.send_request("PUT", build_target("files", path, timeout_ms=timeout_ms), content, {"If-Match": etag})


def count_fast_proposals(peer):
    lines = peer.send_request("GET", "/metrics").body.decode().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("meshdrive_consensus_fast_proposals_total"))


def check_case(drive):
    *majority, acceptor = drive.servers
    winner, loser = drive.peers["winner"], drive.peers["loser"]
    time.sleep(3)
    etags = {path: winner.put_file(path, b"base").require_success().json["etag"] for path in ("plan", "other")}
    for laptop in (winner, loser):
        laptop.read_file("plan").require_success()
        laptop.read_file("plan", "local").require_success()
    loser.put_file("warm-up", b"content").require_success()
    time.sleep(2)

    winner_links = [(winner, server) for server in majority]
    site_links = list(itertools.product([acceptor, loser], [*majority, winner]))
    roster_version = loser.get_status()["roster_version"]
    proposal_count = count_fast_proposals(winner)
    drop_packets(winner_links + [(winner, acceptor), (winner, loser)])
    if not IS_CONTROL:
        body = json.dumps({"drive": {"retention_seconds": 40 * 86400}})
        acceptor.send_request("PATCH", "/v1/settings", body, {"Content-Type": "application/json"}).require_success()
        wait_until(lambda: loser.get_status()["roster_version"] > roster_version, "the loser has the new roster")
    drop_packets(winner_links + site_links)
    with concurrent.futures.ThreadPoolExecutor(2) as executor:
        losing_save = executor.submit(save_file, loser, "plan", b"loser", etags["plan"], 1500)
        winning_save = executor.submit(save_file, winner, "plan", b"winner", etags["plan"], 10000)
        wait_until(lambda: count_fast_proposals(winner) > proposal_count, "the winner has built its record", 3)
        drop_packets(site_links)
        etags["plan"] = winning_save.result().require_success().json["etag"]
        print("winner:", winning_save.result(), "| loser:", losing_save.result())
    loser.kill_process()

    for server in (majority[1], majority[3]):
        server.kill_process()
    drop_packets([] if "--heal" in sys.argv else [(acceptor, server) for server in majority])
    other_save = save_file(winner, "other", b"next", etags["other"], 20000).require_success()
    start_time = time.monotonic()
    read = winner.read_file("plan", timeout_ms=5000)
    save = save_file(winner, "plan", b"next", etags["plan"], 15000)
    finding = f"other file: {other_save}; latest read: {read}; save: {save}; {time.monotonic() - start_time:.1f} s"
    if not save.is_success:
        drop_packets([])
        start_time = time.monotonic()
        retry = save_file(winner, "plan", b"next", etags["plan"], 20000)
        finding += f"; after the partition: {retry} in {time.monotonic() - start_time:.1f} s"
    return read.body == b"winner" and save.is_success, finding


run_case(check_case, 120, specs=SPECS, fleet_settings="shard_count = 16")
