# A rolling restart fails an upload that exceeds the servers' caches

Found by model-run independent testing. **Open.**

**Symptom.** With `cache_quota = "1MiB"`, an upload of 32 MB during which every server restarted got 503. It passes with the default quota. Nothing is saved, and nothing saved is lost.

**Cause (from the code).** Until its receipt, a holder protects an upload's objects only in memory, so a restart makes them cache entries. The writer keeps no copy either, and a replacement
fetches the earlier objects only at the end. By then all three holders of some chunk have evicted it.

**Options, not built.** A stored protection would expire on a holder that was replaced, since that gets no further objects. The writer would have to make each replacement fetch its share at once, which needs a new request.

**Test.** `rolling_restart_fails_upload_above_cache_quota.py`, which is expected to fail.
