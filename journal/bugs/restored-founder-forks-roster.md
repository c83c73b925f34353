# A restored founder that issued a ticket never rejoined

**Found by** model-run independent testing.

**Symptom.** The first server was restored from before any join, and its admin ran `invite` before the others started. It never accepted their roster.

**Cause.** It was the only acceptor of its old roster, so it decided slot 2 again. Refusing that is impossible, because a new drive has the same state.

**Fix.** While no shard has had 3 acceptors, a server asks an unknown peer for its whole log. It restarts with that log, and an empty database, if:

| Condition | Why |
| --- | --- |
| It has voted for the first record that differs. | That proves that its own disk went back. Nobody else can forge it. |
| The other log reaches 3 acceptors. | Only that one can have files, and the choice cannot alternate. |
| Its own later records revoke no access. | A confirmed removal must not be undone unnoticed. Such a server stays disconnected, as before. |

**Cost.** A ticket from the discarded records works, but is not listed until it is used. A peer that joined in them must join again.

**Test.** `restored_founders_rejoin_although_they_have_issued_a_ticket`.
