# One stalled party blocked others

Found by model-run independent testing.

**Symptom.** Ten laptops that vanished during downloads made others' reads fail for 45 s. Saves to a shard without a quorum made saves to other shards fail.
A batcher that was cut off from the other servers stopped all appends to its file.

**Cause.** Unacknowledged replies held the whole reply budget, waiting saves held the whole save window, and an author waited for any batcher that looked live.

**Fix.** While the reply budget admits nothing for 3 s, each requester gets one reply beside it. A save returns its permit when its shard has no live
quorum. An author avoids a batcher for 30 s that has saved none of its appends for a third of the timeout, and at least 3 s. An append that a
batcher reports as decided is no longer forwarded again.

**Cost.** Up to one more reply in memory for each requester.

**Test.** `requester_gets_replies_while_vanished_ones_hold_the_total`, `saves_that_wait_for_a_shard_without_a_quorum_block_no_other_shard`,
`appends_go_to_another_batcher_if_a_live_one_never_answers`.
