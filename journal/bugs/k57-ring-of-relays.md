# A ring of relays deadlocked

Found by a model's reading of the code ([budgets](../chain-budgets.md)).

**Symptom.** Five servers on real connections, each connected only to its two neighbours, sent 1,100 requests each to the second next one. They did not finish in 30 s.

**Cause.** A relayed request holds the budget of one connection while it waits for that of the next, which that relay's own requests had filled in the same way.

**Fix.** Beside each budget, one relayed request may pass for each number of relays that it has left. Its holder waits only for requests with fewer, so no cycle exists.
A whole budget for each number would exceed the receiver's limit of 256 MiB. A relay that never waits would turn backpressure into refusals.

**Cost.** While such a ring is full, each connection forwards one request in a round trip. The wire format is unchanged.

**Test.** `ring_of_relays_with_full_budgets_delivers_every_request`.
