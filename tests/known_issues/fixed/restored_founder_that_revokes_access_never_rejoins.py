"""A founder that is restored from before any join, and revokes access before it has reconnected, must rejoin.

Trigger: the founder's first backup is restored while the other servers are off, and its admin revokes a ticket.
Expected: the founder reads the drive's files once the others run. With --control it only issues the ticket.
"""

import shutil
import signal

from operator_harness import IS_CONTROL, SITES, require_true, run_case, wait_until, wait_until_healthy


def check_case(drive):
    founder = drive.found_drive("--shard-count", "16")
    ticket = drive.create_ticket(founder, "server", 5)
    founder.stop_process(signal.SIGTERM)
    shutil.copytree(founder.directory, drive.root / "backup")
    founder.start_process()
    wait_until(lambda: founder.run_cli("peer", "list").returncode == 0, 20)
    for index in range(1, 6):
        drive.join_peer(ticket, f"server-{index}", SITES[index // 2], "server").start_process()
    wait_until_healthy(drive.servers, 30)
    require_true(founder.save_file("plan", b"saved").is_success, "the save failed")
    for server in drive.servers:
        server.stop_process(signal.SIGTERM)
    shutil.rmtree(founder.directory)
    shutil.copytree(drive.root / "backup", founder.directory)
    founder.start_process()
    wait_until(lambda: founder.run_cli("peer", "list").returncode == 0, 20)
    drive.create_ticket(founder, "laptop", member="ana")
    if not IS_CONTROL:
        require_true(founder.run_cli("member", "remove", "ana").returncode == 0, "the revocation failed")
    for server in drive.servers[1:]:
        server.start_process()
    is_readable = wait_until(lambda: founder.read_file("plan", timeout_ms=2000).body == b"saved", 30)
    return is_readable, f"the founder's problems: {founder.list_problem_codes()}"


run_case(check_case, 120)
