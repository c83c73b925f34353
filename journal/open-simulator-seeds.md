# Simulator seeds that fail

After homes, batches and streamed saves were merged, 3 of the 20,000 seeds failed at d05356d, and none at dbd171a. A change of the protocol gives a seed
another schedule, so that does not show that the bugs are new. None is fixed. `.ci/checks/30-simulation.sh` expects exactly these to fail.

| Seed | Violation | What the trace shows |
| --- | --- | --- |
| 751 | A server drops a head without reporting it as undone | Three restores of most servers. The last returns two servers to a head in slot 7 that an earlier epoch had replaced by another record. The merged head is slot 14. The old head is never reported, so a lookup must have found it. |
| 9647 | A catalog and a history order the same versions differently | Three restores within 4 s. The two differ only in the position of version 2 of one file, so they probably have different records for it. |
| 16032 | A call does not return within 120 s after all faults have ended | Record collection with a retention of 1 s, a drain and a removal. Both roster changes return. The waiting call is not identified. |

**A guess for the first two,** from reading only: `merge_participants` keeps a participant's own rows of history from an older epoch, since the history before a
restore may be only there. Behind a gap, no hash links such a row to the head, so two acceptors can keep different records for one slot. `copy_state` deletes
such rows. A rule would be that a row of the newest epoch that has the slot wins on every acceptor.

Seeds with homes among outages (`--only-homes --first-seed 1000000000`) are not among the 20,000. On an earlier build 3 of 139 failed: 1000000520 and 1000001556, where a peer
could not open its cut-off home, and 1000003776, a wrong answer that 6efcd5d probably fixed. They were not replayed afterwards.
