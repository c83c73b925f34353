# A save named a holder that had lost its disk

Found by model-run independent testing.

**Symptom.** A holder signed, and lost its disk while the save waited for a slower one. The save succeeded with 2 copies, and one more crash lost it.

**Cause.** The collector of receipts noticed only a restart, and only while it ran. A holder that stayed down, or failed during the commit or
before a retry, still counted. Moves and attribute changes checked no age.

**Fix.** Every acknowledgement passes one check. A receipt counts if it is at most 2 s old and from the holder's current boot. Other holders
are asked again, and if one fails, new receipts are collected. Requiring all receipts to be fresh at once was rejected by reasoning: with
one slow holder it never ends.

The first version also refused, for good, the retry of a write whose content had expired; the simulator found that. A superseded
version that no live server retains is now acknowledged as it was decided.

**Cost.** One more round trip for a write whose oldest receipt is over 2 s old, and for a retry. A write whose holder fails and cannot be
replaced is `outcome_unknown`.

**Test.** `save_returns_only_with_holders_that_outlived_its_wait_for_a_quorum`, `retry_gets_its_result_after_its_content_has_expired`.

**Retries after expiry, again.** Model-run independent testing of 7e1bf71 showed that the retry of a fast commit still had an unknown outcome for ever, since only versions with receipts counted as collected.
One without them now counts once it is purged or past the retention period (`retry_of_a_fast_commit_gets_its_result_after_its_content_has_expired`).
