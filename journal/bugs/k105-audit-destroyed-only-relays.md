# The audit destroyed the only relay servers (K105, K54)

**Found by** a model-run repetition of CI at 5faf64b: `30-faults.sh` failed in 1 of 3 runs on `field`, with all 595 versions unreadable.

**Cause.** The final audit destroys two servers. Timing decided the pair, and it could be both servers of the only site that accepts
connections. No path then joins the sites behind NAT. The drive did not warn of that layout, and no procedure recovered from it.

**First change, withdrawn.** The audit spared the last relay server. That destroyed one server instead of two, so the test was weaker.

**Fix.** `status` reports `single_inbound_site`, and docs/disasters.md has the recovery from an offline copy of one server's keys. The audit destroys both
servers again. If they were the only relay servers, it waits 15 s, starts one with its keys and no data, and reads every version through the other peers.

**Test.** `faults --profile field --destroy-relays` in `30-faults.sh` always picks that pair. Its first run read all 551 versions.
`copy_of_a_servers_keys_replaces_the_only_inbound_site` follows the procedure behind real NAT.

The recovery without that copy is [another fix](k105-no-reconnection.md).
