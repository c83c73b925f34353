# A home kept dead acceptors, and a move to 2 running servers never began

Found by model-run testing.

**Symptom.** At a site with 7 servers, three acceptors failed far apart, and the home stopped with 4 servers running. `volume set --wait` to a site with 2 of 3 servers running did not return.

**Cause.** The planner kept every acceptor at the home's site, so that no remote server would replace it. `move_home` required a quorum at the new site, while the planner needs 3 servers there.

**Fix.** After `repair_delay`, as many absent acceptors are replaced as the site has spare hosts that have been up for that long. A spare that has only just appeared does not count, so the return of an uplink moves nothing.
`volume create` and `volume set` need 3 of the new acceptors, as a [save](k106-record-on-two-acceptors.md) does, and name the missing ones.

**Cost.** One handover on the LAN for each replacement, and one more when the server has been back for `repair_delay`.

**What remains.** If a third server of the new site fails between the command and the handover, the move waits for it. Meanwhile `status` counts the bytes at one site for the new site only.

**Tests.** `home_replaces_each_dead_acceptor_while_its_site_has_a_spare_server` and `home_does_not_move_to_a_site_with_two_running_servers`.
