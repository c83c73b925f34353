# A promotion revived the lease that a demotion had ended

**Found by** model-run independent testing.

**Symptom.** A member held a lease, became a reader, and then a writer again. Her lease, which `GET` had shown as free, excluded colleagues again and admitted her write.

**Cause.** A lease counted as ended only because of its holder's present role. No record ended it.

**Fix.** After each key rotation, the acceptors release the leases of readers, as they release expired ones. A `GET` of such a lease waits up to 3 s for that record.
Judging a lease by the roster's history was rejected: a no-op carries the lease into a record of a later roster, and acceptors of two releases would disagree.

**Cost.** One commit for each such lease. A promotion that precedes that commit, as within 0.4 s or while the shard has no quorum, still continues the lease.

**Test.** `promotion_does_not_revive_the_lease_that_a_demotion_has_ended`.

## 0.3.0: the roster's history decides

The release above was a race, which a promotion within 0.4 s won. The rejected option is now the rule: a lease is valid only if its holder was a writer in every
roster from the head's to the present one (`Roster::get_lease_at`). The objection about no-ops falls because a successor drops a lease that fails this test, so by
induction the test covers every roster since the acquisition. The objection about two releases falls with wire protocol 6. Acceptors still accept a no-op that
repeats an ended lease: refusing it would block a log in which an earlier release has left such a vote.

`release_after_demotion` and the wait for it in `GET /v1/leases` are deleted. A demotion now costs no commit for each lease, and each lease check reads the holder's list of roles.

**Checks.** The simulator promotes a quarter of its demoted members again at once, and `LeasesFence` refuses any record that continues a lease across a demotion. Mutation: `promotion-revives-lease`.
