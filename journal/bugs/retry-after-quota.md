# A flush that a quota had refused was never retried

Found by model-run independent testing.

**Symptom.** A gateway confirmed the flush, and the edit stayed unsaved after the admin had removed the quota. The same held for a read-only volume.

**Cause.** The list of temporary errors predated quotas and access lists.

**Fix.** `select_retry_delay` matches every error, so a new one needs a decision. A refusal by a quota or for lack of access is retried every 15 s, on every mount.

**Cost.** One attempt every 15 s for each such edit, which may upload its changes.

**Test.** `test_refused_flush_is_retried`.
