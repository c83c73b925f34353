# An undone record replaced a save that was confirmed after the restore

Found by model-run independent testing, first with a [change that was undone](restored-votes-diverge-server.md). 9eac810 has it too, in 3 of 7 runs.

**Symptom.** 6 of 7 servers were restored while the seventh was off, and a file was saved again. The 6 were killed just after that reply, and all 7 started together. The confirmed save was gone.

**Cause.** The acceptors had only their votes for the save. They pulled the seventh's record for that slot before they had completed the votes, because a record was compared only with the head.

**Fix.** An acceptor takes a record only from another acceptor if it has a vote, in that slot or below, for a record with a later roster version. The case failed in 5 of 6 runs before, and in 0 of 6 after.

**Still open.** A server that has missed the save altogether can adopt the undone record, and an acceptor passes it on. On an emulated WAN, a server kept such a record in 1 of 11 runs before this fix. Refusing every record of a non-acceptor until a quorum has been read would
close that. It was not built, because `recover` and ordinary gossip use the same path.

**Cost.** One lock of the shard for each new record from a peer that is no acceptor. An acceptor whose vote has lost to a record with an older roster learns that record from another acceptor. If it reaches none, and two others are down, the file
cannot be saved: independent testing showed that in `losing_vote_blocks_saves_in_partial_partition.py`, which is expected to fail. The fix is kept, since the old fault lost a save.

**Tests.** `undone_record_does_not_replace_a_save_of_which_an_acceptor_has_only_its_vote`, and `undone_record_does_not_replace_a_save_that_an_acceptor_has_missed`, expected to fail.
