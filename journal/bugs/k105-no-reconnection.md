# Nothing reconnected the sites after the loss of the only inbound one (K105)

**Found by** model-run independent testing.

**Symptom.** Without a copy of a destroyed server's keys and its DNS name, the sites behind NAT stayed apart for good. `site set --no-inbound` for the last inbound site had the same effect.

**Cause.** Addresses and `inbound` came only from the roster, whose change needs a quorum, which needs a connection between the sites.

**Fix.** `[relays]` in `config.toml` overrides both for this peer's routing, without a restart or a quorum. Once one survivor has a public port, the usual commands work.
`site set`, `peer set --site` and `join` refuse to take away the last inbound server.

**Why an operator is needed at each site.** A survivor receives packets only from addresses that it has dialled. It dials only addresses that it knew before the loss, and no survivor is reachable
at any of them. So nothing that happens elsewhere, such as a `join`, can reach it. The expected failure `no_reconnection_after_loss_of_only_inbound_site.py` asks for that, and stays.

| Option | Why not |
| --- | --- |
| Hole punching between the survivors | It fails behind the address-dependent NAT of mobile and satellite carriers, so this procedure would still be needed. |
| A join without a quorum | The survivors would have to trust a key that is in no roster. |

**Tests.** `forwarded_port_of_a_survivor_replaces_the_only_inbound_site`, behind real NAT; `last_server_that_accepts_inbound_connections_keeps_its_site_and_its_setting`.
