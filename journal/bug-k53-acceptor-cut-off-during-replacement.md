# An acceptor that missed a replacement could not vote

Found by model-run independent testing.

**Symptom.** An acceptor was cut off while another was replaced. After it returned, two crashes stalled the shard.

**Cause.** The new generation named no boot ID for it, so it needed a catch-up from 3 others, although it had run all the time.

**Fix.** The replacement names the last boot ID that its proposer knows. That is safe whether or not the ID is current, because a process that ran before a generation
began has forgotten nothing of it. An acceptor that restarted while it was cut off still needs its catch-up.

**Tests.** `acceptor_that_was_cut_off_during_a_replacement_votes_after_two_other_crashes`.
