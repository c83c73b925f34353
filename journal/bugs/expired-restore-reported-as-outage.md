# A restore of an expired version by `file_id` was reported as an outage

**Found by** model-run independent testing.

**Cause.** The copy failed as `unavailable`, and the explanation for users replaced its mention of the retention period.

**Fix.** If the version is past the retention period and no server retains its content, the error is `not_found`, as for a read.

**Test.** The end of `expired_versions_and_refused_uploads_are_discarded`.
