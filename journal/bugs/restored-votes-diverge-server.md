# The server that was not restored diverged, although nobody saved again (open)

**Found by** model-run independent testing.

**Symptom.** 5 of 6 servers were restored from snapshots taken during moves, and all started together. The sixth reported `history_diverged` after 2 s, and the saves since the backup gave 503.

**Cause.** The snapshots had undecided votes. The restored acceptors completed those slots about 1 s after their start, before anti-entropy had brought the records that the slots had really decided.

**An attempt that was undone.** A cold start that found an undecided vote pulled the shard's heads from all other servers before it ended. Model-run independent testing showed that this loses data, in 3 of 3 runs:
if the votes are those of a save that was confirmed after the restore, the other server's undone record replaced it. Without the pull, one restored server adopted such a record in 1 of 2 runs
on an emulated WAN, and the drive kept the save.

Even with the pull, a server that started later diverged: 6 of 6 runs of `tests/known_issues/cases/late_unrestored_server_diverges.py`, with a delay of 12 s. Started together, 7 of 7 runs passed with the fix, and 3 of 4 without.

| Option, not built | Why not |
| --- | --- |
| A cold start waits for every server | Acceptors cannot tell a restore from a power loss, so one dead server would stop every shard of an ordinary drive. |
| The server ignores a conflict with a no-op | Its own record in that slot can be a write, and its later heads descend from it. |

**Test.** `restored_acceptors_do_not_fill_a_slot_whose_record_another_server_has`, expected to fail.
