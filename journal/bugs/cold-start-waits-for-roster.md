# A cold start of any shard waits for all acceptors of the roster (open)

**Symptom.** After all servers have stopped, one missing acceptor of the roster delays every shard until `repair_delay`, also those that have all their acceptors.
Before [epochs](../history-epochs.md), only its own shards waited.

**Cause.** A shard continues only in a new epoch, which is a roster record, and the roster log's own cold start needs its 5 acceptors.

**The roster's wait is inherent.** Let M be missing. In one history, the power failed. In another, A and B also have old disks, and A, B and M had decided a
record that C and D never saw. The four have the same disks and messages in both. Deciding that slot again would undo a confirmed change within the fault bound.

**The shards' wait is not.** It follows from where epochs are decided. None of these was built:

| Option | Assessment, by reasoning |
| --- | --- |
| Omitting one acceptor at once for an epoch's record | It undoes that change in the second history. A weaker guarantee is no fix. |
| 6 acceptors for the roster, with a quorum of 4 | Sound: a record survives 2 old disks and 1 missing server. But 2 sites of 3 servers lose the roster with either site, 2 missing servers still delay everything, and the rules for incarnations and absent servers assume 5. |
| A fourth copy of each roster record before it is reported | The slot can still be decided twice, which forks the roster within the fault bound. |
| Epochs that a shard's own acceptors decide | The fix. Epochs then need an order without the roster log, and generations their boot IDs. Homes have such [local epochs](../local-epochs.md), which do not carry over to the hash shards yet. |

**Test.** `shard_with_all_its_acceptors_starts_without_one_acceptor_of_the_roster` is expected to fail.
