# A ready acceptor needed a catch-up, because a replacement named an earlier start (K53)

**Found by** model-run independent testing.

**Symptom.** An acceptor restarted, caught up, and was then cut off during a replacement. It reported ready, but two crashes then stalled the shard.

**Cause.** The proposer named the last boot ID in its own memory. It had none if it had restarted too, and an old one if it had missed that start.

**Fix.** A starting server registers its boot ID at a quorum of the roster's acceptors, which store it. The proposer asks them about each unreachable acceptor. Naming a registered ID is safe,
because that process ran before the generation was proposed.

| Option | Why not |
| --- | --- |
| Exempt every process that has read the latest roster before the generation began | A second process with the same identity would be exempt too, and both would vote under one incarnation. |

**Cost.** Five short requests at each server's start, and after each change of the roster's acceptors. A server that restarts *while* it is cut off [still needs its catch-up](stops-that-remain.md).

**Test.** `acceptor_whose_restart_the_proposer_has_missed_votes_after_two_other_crashes`.
