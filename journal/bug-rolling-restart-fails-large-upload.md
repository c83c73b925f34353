# A rolling restart fails an upload that exceeds the servers' caches

Found by model-run independent testing. **Open.**

**Symptom.** With `cache_quota = "1MiB"`, an upload of 32 MB during which every server restarted got 503. It passes with the default quota. Nothing is saved, and nothing saved is lost.

**Cause (from the code).** Until its receipt, a holder protects an upload's objects only in memory, so a restart makes them cache entries. The writer keeps no copy either, and a replacement
fetches the earlier objects only at the end. By then all three holders of some chunk have evicted it.

**Attempt.** Once the writer saw that a receiver had restarted, a new request made each holder fetch and protect its share at once. The case then passed in 3 of 3 runs, but still failed if all servers restarted together.
Model-run independent testing found a worse bug in it, with default caches: after one restart, the holders fetched chunks that were still in flight, each over the writer's uplink. An upload from a slow site
took up to 2.5 times as long, and sent up to 4.5 times its size. So it was undone.

**Options, not built.** The request could name only chunks that have reached their holders, and exclude the writer's site as a source. A stored protection would expire on a holder that was replaced, since that gets no further objects.

**Test.** `rolling_restart_fails_upload_above_cache_quota.py`, which is expected to fail.
