# Saves fail while a majority of new acceptors copy a shard

Found by a model's reading of the code. **Open.**

**Symptom.** All 5 acceptors of a shard with 4,000 files were replaced by servers that download 100 kB/s. Every save failed for over 40 s. Without the limit none failed, and the slowest took 3.4 s. Nothing is lost.

**Cause.** The old acceptors stop when the roster names the next generation, and a new one votes only after it has copied the heads and the history.

| Option, none of them built | Assessment |
| --- | --- |
| Replace at most 2 acceptors in a generation | Not enough alone. A handover is complete 2 s after a quorum is ready, so the second step needs the first step's newcomers while they still copy. |
| Copy the history before the generation is named | The likely fix. It needs a request that reports each candidate's progress to the planner, and must not delay the replacement of a lost acceptor. |

**Test.** `handover_of_majority_blocks_saves.py`, which is expected to fail.
