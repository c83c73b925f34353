# Seals: a directory moves without the roster

**Problem.** A fence that lacks 2 of a shard's 5 acceptors [waits for the roster](fences.md) to suspend one of them. While the roster had no quorum, directories could
therefore not move although saves in them succeeded (`roster_outage_blocks_directory_moves.py`).

**Decision.** After 2 s without a suspension, the shard's own quorum ends the fast votes of the current generation, and records that in the shard's control log. That log already
travels with every catch-up, handover and epoch, so no new state has to be copied. [The design](../docs/design/fences.md#without-the-roster) has the rules. Homes need none of it: they make no claims.

| Option | Result |
| --- | --- |
| Before it adopts 2 fast votes, a proposer reads their links. | Rejected by reasoning: if a link has ended, it cannot tell a decided record from a late one, and would have to block. |
| List the surviving votes, as a cutover does. | Rejected: each record would need a marker for the side of the seal on which it was made. Deciding the open slots first needs no list. |
| Always prepare twice before adopting 2 fast votes. | Rejected: each collision of two writers would cost another round trip. Now it does so only if the third answer has neither the vote nor a promise for that slot. |
| Wait until the roster leases have expired. | Rejected: a clock would decide on safety. |
| A fast quorum of 5. | Rejected: one slow acceptor would end all fast commits. |

**Cost.** A sealed shard's saves take 2 round trips until its renewal. While any acceptor of a quorum casts no fast votes, a path needs 3 attestations, or else its links are read.

**Checks.** `scenarios/fences/seals.rs` has 6 scripted scenarios, for 4 mutations. These rules are not those of the earlier model, and no model has checked them.
The second copy of heads in a catch-up, for sources that report on both sides of a seal, rests on reasoning alone.
