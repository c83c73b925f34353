# The keyed retry of a forced release ended the next holder's lease

Found by model-run independent testing of 9eac810.

**Symptom.** An admin's client repeated `DELETE /v1/leases/…?force=true` with its `Idempotency-Key`. A colleague who had acquired the lease in between lost it.

**Cause.** The route dropped the key.

**Fix.** The first call notes the file's epoch in the internal log of its key, and each call ends only the lease with that epoch. A request ID on the release would not cover a first call that found no lease.

**Cost.** A keyed forced release adds one record and three round trips. Like a keyed tree request, it fails while the shard of the internal logs has no quorum, as independent testing showed
(`keyed_forced_release_needs_unrelated_shard.py`, expected to fail). That is kept, because the old fault ended a colleague's lease. `meshdrive unlock` sends no key.

**Test.** `the_keyed_retry_of_a_forced_release_ends_no_later_lease`.

## 0.3.0: the request ID goes into the file's log

The dependence on the shard of the internal logs is gone. A keyed call always commits a release that takes the next epoch, also without a lease.

| Option | Result |
| --- | --- |
| A no-op if there is no lease | After a directory move, the search of the path's former logs takes a no-op for a barrier, so the retry would end the lease in the new directory. |
| The internal log only if the directory is missing | The retry cannot know that the directory was missing, so it would still have to read that log. |
| A no-op in the log of the path's first name if the directory is missing | Chosen. No move changes that log, and each call for the path reads it anyway. |

The retry looks into that log after it has seen the file's head, so it finds every call that returned before the lease was acquired. Cost: one record, as before, and one lookup.

**Tests.** `scenarios/lease_endings.rs`.
