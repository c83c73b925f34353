# Every admin call applies at most once

**Problem.** Only removals honoured `Idempotency-Key`. In model-run testing, an admin promoted a member with a key, demoted her, and the retry of the first call made her an admin
again. Drains, settings and invitations had the same fault.

**Rule.** The member, the key, the operation and its arguments determine the request ID of the call's roster record, and a keyed call always commits one: a no-op if there is
nothing to change. `membership/admin_calls.rs` is the one path. It replaces `remove_access_with_key`, and the empty change of tickets that stood for a removal's no-op.

The same key with other arguments is another call, as it was for removals. Refusing it would break clients that use one key for a series of calls.

**Tickets.** The first result of an invitation is a secret that the roster must not have.

| Option | Result |
| --- | --- |
| Derive the secret from the drive key and the idempotency key | A reader who guesses the key has an admin's ticket. |
| Seal the secret in the record, for each peer of the member | About 100 bytes for each peer in every ticket record, for good: 12 KB for a member with 120 servers. |
| The retry revokes the first ticket and issues another | It would reopen a revoked ticket, or need its remaining uses. |
| Derive it from the issuer's signature of the request ID. Another peer of the member asks the issuer. | Chosen. While the issuer is down, the retry is `unavailable` and names the ticket. |

**Cost.** A keyed call without effect adds one roster record. The command line keys every call.

**Checks.** `membership_changes/idempotency.rs`. The simulator repeats a keyed demotion after a promotion, under all faults. Mutation: `roster-change-ignores-key`.
