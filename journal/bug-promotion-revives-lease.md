# A promotion revived the lease that a demotion had ended

**Found by** model-run independent testing.

**Symptom.** A member held a lease, became a reader, and then a writer again. Her lease, which `GET` had shown as free, excluded colleagues again and admitted her write.

**Cause.** A lease counted as ended only because of its holder's present role. No record ended it.

**Fix.** After each key rotation, the acceptors release the leases of readers, as they release expired ones. A `GET` of such a lease waits up to 3 s for that record.
Judging a lease by the roster's history was rejected: a no-op carries the lease into a record of a later roster, and acceptors of two releases would disagree.

**Cost.** One commit for each such lease. A promotion that precedes that commit, as within 0.4 s or while the shard has no quorum, still continues the lease.

**Test.** `promotion_does_not_revive_the_lease_that_a_demotion_has_ended`.
