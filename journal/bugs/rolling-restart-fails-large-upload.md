# A rolling restart fails an upload that exceeds the servers' caches

Found by model-run independent testing.

**Symptom.** With `cache_quota = "1MiB"`, an upload of 32 MB during which every server restarted got 503. It passes with the default quota. Nothing is saved, and nothing saved is lost.

**Cause (from the code).** Until its receipt, a holder protects an upload's objects only in memory, so a restart makes them cache entries. The writer keeps no copy either, and a replacement
fetches the earlier objects only at the end. By then all three holders of some chunk have evicted it.

**Attempt.** Once the writer saw that a receiver had restarted, a new request made each holder fetch and protect its share at once. The case then passed in 3 of 3 runs, but still failed if all servers restarted together.
Model-run independent testing found a worse bug in it, with default caches: after one restart, the holders fetched chunks that were still in flight, each over the writer's uplink. An upload from a slow site
took up to 2.5 times as long, and sent up to 4.5 times its size. So it was undone.

**Options, not built.** The request could name only chunks that have reached their holders, and exclude the writer's site as a source. A stored protection would expire on a holder that was replaced, since that gets no further objects.

**Fix.** The chunk store keeps a row for each protected object, and loads those before its first eviction. The writer renews the protection every 25 s at every server that has received anything,
which covers a replaced holder. It expires after 120 s of uptime without a renewal. A fixed lifetime, like that of an abandoned receipt, was not built: an upload at 0.5 Mbit/s outlasts any.

The first version let the protection of a saved upload expire too. A restart had ended it before, and a test that waits for collection hung. The writer now ends it after the receipts.

**Cost.** One unsynced row for each chunk. A power loss can still take an upload's last chunks, which are not synced either.

**Tests.** `holders_keep_a_running_upload_across_restarts_and_release_an_abandoned_one`, `rolling_restart_fails_upload_above_cache_quota.py`.
