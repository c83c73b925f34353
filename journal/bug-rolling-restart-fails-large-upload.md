# A rolling restart fails an upload that exceeds the servers' caches

Found by model-run independent testing.

**Symptom.** With `cache_quota = "1MiB"`, an upload of 32 MB during which every server restarted got 503. It passes with the default quota. Nothing is saved, and nothing saved is lost.

**Cause (from the code).** Until its receipt, a holder protects an upload's objects only in memory, so a restart makes them cache entries. The writer keeps no copy either, and a replacement
fetches the earlier objects only at the end. By then all three holders of some chunk have evicted it.

**Fix.** Once the writer sees that a receiver has restarted, it asks each holder, and each later boot or replacement, to fetch and protect its share at once. An upload without a restart sends nothing more.
A holder of an earlier release refuses that request, and fetches its share before its receipt as before. The first case then passed in 3 of 3 runs.

A stored protection was rejected: it would expire on a holder that was replaced, since that gets no further objects.

**Cost.** A holder that is replaced after its top-up has fetched its share in vain.

**Test.** `upload_outlives_a_rolling_restart_that_empties_all_caches`.

**Open.** The upload still fails if all holders of a chunk restart before one has fetched it again. `simultaneous_restart_fails_upload_above_cache_quota.py` shows that.
