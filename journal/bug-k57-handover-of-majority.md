# Saves fail while a majority of new acceptors copy a shard

Found by a model's reading of the code. **Open.**

**Symptom.** All 5 acceptors of a shard with 4,000 files were replaced by servers that download 100 kB/s. Every save failed for over 40 s. Without the limit none failed, and the slowest took 3.4 s. Nothing is lost.

**Cause.** The old acceptors stop when the roster names the next generation, and a new one votes only after it has copied the heads and the history.

**Attempt.** While all acceptors were live, the planner replaced at most 2 in a generation, and began one only when all 5 of the previous one answered as active. 1,000 simulated schedules passed.
But in the one run of the case no shard had moved after 60 s, for a reason that was not found, and `lost_server_does_not_wait_for_the_replicas_of_another_removal` failed. By design, one live acceptor
that never becomes active, as with a full disk, would also block every drain of its shards. That is worse than the stop, which ended after about 70 s in one run, so it was undone.

| Other option, not built | Assessment |
| --- | --- |
| Replace at most 2 acceptors in a generation | Not enough alone. A handover is complete 2 s after a quorum is ready, so the second step needs the first step's newcomers while they still copy. |
| Copy the history before the generation is named | The likely fix. It needs a request that reports each candidate's progress to the planner, and must not delay the replacement of a lost acceptor. |

**Test.** `handover_of_majority_blocks_saves.py`, which is expected to fail.
