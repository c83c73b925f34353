"""Repeating `peer remove NAME` removes a replacement that has joined under that name.

Trigger: ana-laptop is removed, a new laptop joins as ana-laptop, and the admin repeats the command, as after a lost reply.
Expected: the replacement stays in the drive. With --control it has another name.
"""

import json

from api_harness import IS_CONTROL, Peer, PeerSpec, run_case


def check_case(drive):
    admin, name = drive.servers[0], "ana-laptop-2" if IS_CONTROL else "ana-laptop"
    drive.peers["ana-laptop"].kill_process()
    admin.run_cli("peer", "remove", "ana-laptop", check=True)
    ticket = json.loads(admin.run_cli("--json", "invite", "ana", check=True).stdout)["ticket"]
    replacement = drive.peers["replacement"] = Peer(drive, PeerSpec("replacement", "ana", "perth", "laptop"))
    replacement.run_cli(
        "join", ticket, "--name", name, "--site", "perth", "--listen", f"127.0.0.1:{replacement.port}", check=True
    )
    replacement.start_process()
    replacement.wait_until_ready()
    exit_code = admin.run_cli("peer", "remove", "ana-laptop").returncode
    names = [
        json.loads(line)["name"] for line in admin.run_cli("--json", "peer", "list", check=True).stdout.splitlines()
    ]
    return name in names, f"the repeated command exited with {exit_code}; the replacement is listed: {name in names}"


run_case(check_case)
