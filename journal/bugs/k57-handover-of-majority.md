# Saves fail while a majority of new acceptors copy a shard

Found by a model's reading of the code.

**Symptom.** All 5 acceptors of a shard with 4,000 files were replaced by servers that download 100 kB/s. Every save failed for over 40 s. Without the limit none failed, and the slowest took 3.4 s. Nothing is lost.

**Cause.** The old acceptors stop when the roster names the next generation, and a new one votes only after it has copied the heads and the history.

**A first attempt.** While all acceptors were live, the planner replaced at most 2 in a generation, and began one only when all 5 of the previous one answered as active. 1,000 simulated schedules passed.
But in the one run of the case no shard had moved after 60 s, for a reason that was not found, and `lost_server_does_not_wait_for_the_replicas_of_another_removal` failed. By design, one live acceptor
that never becomes active, as with a full disk, would also block every drain of its shards. That is worse than the stop, which ended after about 70 s in one run, so it was undone.

Replacing at most 2 is also not enough by itself. A handover is complete 2 s after a quorum is ready, so the second step needs the first step's newcomers while they still copy.

**Rule.** A set of acceptors is named only when a quorum of it has the shard's history. The planner asks each live one. A server that is no acceptor becomes a *learner*: it archives
replaced heads, builds its gap index and copies one ready acceptor, while the old set decides. Its gap index carries over, so the handover copies only the difference.

| Option | Result |
| --- | --- |
| Learners named in the roster | Rejected. It adds two records to each move, and nothing but availability rests on a learner. |
| Storing a learner's progress | Rejected. After a restart it keeps its heads, and copies the history again. |
| Waiting for all 5 | Rejected. One full disk would block the drain, and the replacement of a lost acceptor would wait for a copy. |

With 2 new acceptors the other 3 are the quorum, so a replacement waits only for one request, at most 0.3 s and a round trip.

**Result.** In the same case, now with saves until the drain has ended, 0 of 150 failed and the slowest took 0.4 s (a debug build on a busy machine).

## A crashed source

A catch-up waited for the 10 or 20 s timeout of a request to a source that had crashed. Liveness needs 4 to 6 s on an idle drive, so it cannot end that wait in time.

A transfer that has lasted 200 ms now probes its sources, with one probe for each server whatever the number of shards. After two round trips and 50 ms without an answer, it repeats its search for sources. It
cancels the first transfer only if that finds a quorum without the silent source, so a slow link loses no progress. Catch-ups, handovers, learners and quorum syncs share that code. The entry into an epoch does not: it needs all its participants.

**Tests.** `handover_of_majority_blocks_saves.py`, `learners_leave_no_history_for_the_handover` and `catch_up_replaces_a_crashed_source_within_a_second`.
