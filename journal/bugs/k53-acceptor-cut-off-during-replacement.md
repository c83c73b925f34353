# An acceptor that missed a replacement could not vote

Found by model-run independent testing.

**Symptom.** An acceptor was cut off while another was replaced. After it returned, two crashes stalled the shard.

**Cause.** The new generation named no boot ID for it, so it needed a catch-up from 3 others, although it had run all the time.

**Fix.** The replacement names the last boot ID that its proposer knows. That is safe whether or not the ID is current, because a process that ran before a generation
began has forgotten nothing of it. An acceptor that restarted while it was cut off still needs its catch-up.

**That wait is inherent.** Let A restart while it is cut off, and B and C crash. In one history A has its current disk. In another it has an old one, and A, B and C
had decided a record that D and E never saw. A, D and E have the same disks and messages in both, and in the second their quorum would decide that slot again.
[The guarantees](../../docs/guarantees.md#availability) state the limit.

**Tests.** `acceptor_that_was_cut_off_during_a_replacement_votes_after_two_other_crashes`, and `acceptor_that_restarted_while_it_was_cut_off_waits_for_three_others`.
