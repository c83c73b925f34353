"""After the loss of the only site that accepts inbound connections, nothing reconnects without a copy of its keys.

Trigger: of 7 servers at 5 sites, the 2 that are not behind NAT are killed. A new public server tries to join.
Expected: the surviving servers save again, at the latest after that join and `peer remove --lost`.
"""

import signal

from network_harness import run_case


def check_case(network):
    public_servers = network.add_public_servers(["hq", "hq"])
    field_servers = []
    for index, (site, server_count) in enumerate([("calama", 2), ("tete", 1), ("oyu", 1), ("nuuk", 1)]):
        field_servers += network.add_nat_site(site, 101 + index, server_count)[1]
    network.wait_for_peers(public_servers + field_servers)
    for server in public_servers:
        server.stop_peer(signal.SIGKILL)
    survivor, replacement = field_servers[0], network.add_host("cloud-1").attach_backbone(50)
    join = replacement.run_cli(
        "join", network.server_ticket, "--site", "cloud", "--advertise", f"{replacement.address}:7400"
    )
    if join.returncode == 0:
        replacement.start_peer()
    removal = survivor.run_cli("peer", "remove", "--lost", "hq-1", "hq-2")
    seconds = survivor.measure_until_saved(20)
    return (
        seconds is not None,
        f"join exited with {join.returncode}, peer remove with {removal.returncode}; seconds until a save: {seconds}",
    )


run_case(check_case)
