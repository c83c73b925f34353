# A save with the current etag got 403 after its directory was replaced

**Found by** model-run independent testing.

**How it showed.** A peer had missed `mv job job.old; mv job.new job`. A write with the etag of the new `job/file` got "the receipt is missing or invalid", or an unknown outcome.

**Cause.** The write claimed the old directory, and its content got receipts for that log. After the claim was refuted, `stage_again` kept the content of any write with a base, assuming that
no other log could have that base. But the client may know more than its peer.

**Invariant.** Content is committed only in the log for which it was staged.

**Fix.** `stage_again` stages the content whenever the log has changed. Its callers are `upload_and_commit` and `relocate_parts`.
Comparing the etag with the new log's local head first would save an upload, but that head may be old too.

**Cost.** A write whose etag belongs to the replaced directory sends its body once more before it is refused.

**Test.** `write_with_the_current_etag_is_saved_by_a_laptop_that_has_missed_the_replacement_of_its_directory` in `testing/sim/src/scenarios/claimed_paths.rs`.
