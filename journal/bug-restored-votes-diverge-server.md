# The server that was not restored diverged, although nobody saved again

**Found by** model-run independent testing.

**Symptom.** 5 of 6 servers were restored from snapshots taken during moves, and all started together. The sixth reported `history_diverged` after 2 s, and the saves since the backup gave 503.

**Cause.** The snapshots had undecided votes. The restored acceptors completed those slots about 1 s after their start, before anti-entropy had brought the records that the slots had really decided.

**Fix.** A cold start that finds an undecided vote pulls the shard's heads from all other servers before it ends. The first quorum to be caught up has made cold starts, so no slot is decided earlier.

**Cost.** Such a cold start takes 3 s longer if a server outside the shard is down.

**Still open.** A server that starts later than that still diverges: 6 of 6 runs of `tests/known_issues/cases/late_unrestored_server_diverges.py`, with a delay of 12 s. Started together, 7 of 7 runs passed with the fix, and 3 of 4 without.

| Option, not built | Why not |
| --- | --- |
| A cold start waits for every server | Acceptors cannot tell a restore from a power loss, so one dead server would stop every shard of an ordinary drive. |
| The server ignores a conflict with a no-op | Its own record in that slot can be a write, and its later heads descend from it. |

**Test.** `restored_acceptors_do_not_fill_a_slot_whose_record_another_server_has`.
