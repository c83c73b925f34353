# Stale leases and etags were accepted (K72)

**Found by** model-run independent testing. An old epoch worked after a directory rename and after a restart of the servers. File sets, moves that change
only the case, and `PUT /v1/dirs` ignored preconditions. A retried acquisition succeeded while another member held the lease.

**Cause.** Epochs counted from 1 in each log but were sent by path. Expiry existed only in timers, which a restart sets to the whole lifetime.

**Fix.** Below the root directory, the first lease of a log takes its epoch from the clock. A floor from the path's former logs would miss a directory
that is moved in with a live lease, and a jump at each acquisition would hide from the mount whether anybody held the lease in between.
Acceptors record an expiry as a release, and so does a refusal. A query of the holder waits up to 3 s for that record. A retried acquisition renews its lease. Every route checks or refuses each precondition header.

**Cost.** Epochs below the root directory have 16 digits. An expired lease adds one record.

**Test.** `testing/sim/src/scenarios/leases.rs`. `renewal_after_a_restart_excludes_a_takeover_that_has_one_vote` relied on the revival, and now drops the acceptors' releases to reach the same race.

**A query with a short timeout.** Model-run independent testing of 7e1bf71 showed that a query with `timeout_ms=500` still reported an unrecorded expiry, which a restart then undid.
Such a query now names the holder until the expiry is recorded. The test is the third input of `expired_lease_stays_expired_after_a_restart_of_all_servers`.
