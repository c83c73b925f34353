# Two gateways blocked each other's fetches

Found by a model's reading of the code ([budgets](../chain-budgets.md)).

**Symptom.** In a simulated site with the transport's limit of 1,024 open requests, two servers read 2,560 objects each. Nothing arrived for 1.3 s, until hedges bypassed the other server.
Real processes showed no stall with 8,000 concurrent small reads or 240 large ones. A hedge at half the timeout ends any such wait, so the 120 s that the code allows were not reached.

**Cause.** A gateway or neighbour holds a request until its own fetch ends. That fetch may need the connection to the requester, which its own such requests had filled.

**Fix.** A peer leaves at most 768 such requests of one priority at a source. Further ones ask only for what the source has stored, and go on to the next source. A laptop's requests
to a gateway server are exempt. Waiting for a slot instead would form the same cycle among neighbours.

**Cost.** Above that limit an object may enter a site twice. Several peers' requests can still fill a relay's connection together, and then wait for the hedge.

**Test.** `servers_that_are_each_others_gateway_do_not_block_each_other`.
