# A home of 3 servers confirmed a save with its record on 2

Found by model-run testing.

**Symptom.** One of a home's 3 servers was stopped during 5 saves. The other two then lost their disks. Four confirmed versions were gone, and `status` was clean.

**Cause.** The quorum of 3 acceptors is 2. The commit took any server as the third copy, but a server that is no acceptor keeps only the log's newest record. The [earlier fix](k66-too-few-acceptors.md) counted
the acceptors of the set, not those that had the record.

**Rule.** A commit succeeds only if 3 peers besides the writer have synced its record, *and* acceptors of the shard's active sets on 3 hosts have. The writer may be one of those hosts.
`Proposer::count_missing_replicas` is that rule. `add_replicas` works until it holds, and `finish_commit`, through which every commit and every replayed one returns, checks it.

| Option | Verdict |
| --- | --- |
| 3 acceptors besides the writer | An acceptor could no longer save with 2 of 5 down, nor ever in a home of 3. Two crashes leave one of 3 hosts, whether or not one is the writer's. |
| Other servers keep such records in a spare history | Not built. Every catch-up, cold start and handover would have to ask all servers, and a home must start without its uplink. |
| A quorum of 3 in a set of 3 | Reads, leases' lookups and the replacement of a dead acceptor would stop too. |
| **Count the acceptors at the commit** | Chosen. |

A proposer that sees too few live acceptors refuses before it proposes, and names the missing server. In the seconds before that, a save gets `outcome_unknown`. `status` shows the home as not available.

**Cost.** A home of 3 servers takes no saves while one is down, also with its uplink, as `volume list` always said with 0 tolerated failures. A save there waits for the slowest of the three. Sets of 4 or 5 on
different hosts are unaffected, since their quorum is 3.

**What remains.** An acceptor that has a later head answers the request for an earlier record without having it in its history yet. Its catch-up fetches that.

**Test.** `home_of_three_servers_confirms_no_save_that_only_two_keep_in_their_history`, with a mutation.

## The first rule was too strict

Model-run testing of the fix put 6 servers on 3 hosts and killed one: 4 and 5 of 32 directories refused saves, while `status` said ready. Five acceptors on 3 hosts are 2, 2 and 1, so one process was a
host's only acceptor. The simulator gives each server its own host, and could not show that.

The rule is now: 3 *acceptors* have the record, on as many hosts, up to 3, as the live acceptors allow (`count_missing_histories`). Counting only acceptors would confirm on 2 hosts without any fault.
With a host for each server, both rules are equal. The test is `fixed/saves_continue_with_shared_hosts.py`.

A home on 3 hosts has only 3 acceptors, however many servers they run, so it still stops until a spare replaces the crashed one (`cases/home_on_three_hosts_stops_after_one_crash.py`).

With shared hosts, those shards still wait until the proposer counts the server as down: about 9.6 s after a kill, although `status` reports it at 3 s. A save with a shorter timeout gets `outcome_unknown`.
