# Saves below the same missing directories took seconds, and failed

**Found by** model-run testing at full size, and in the benchmark's preload (K144, K241).

**Symptom.** 240 laptops each saved a file below the same 4 missing directories. They took 5 to 12 s, and some got `unavailable`.

**Cause.** Each loser of a split fast vote queued a classic ballot, as did each needless grant. The race repeated for each directory.

**Fix.** One writer resolves a split slot, and one creates the remaining directories. [Split votes and shared directories](../split-votes.md) has the options and each change's gain.
The first rule is in `Acceptor::report_rival_vote` and `Commit::begin_attempt`, which every fast proposal passes. The second is in `create_directories_in_order`, which `begin_confirmed_write` and
`adopt_rival_directories` call.

**Cost.** A loser sends one more request to each acceptor, to wait for the slot. If the resolver or the author of an aborted intent crashes, the others wait for 6 round trips and 300 ms. A lone save is unchanged.

**Tests.** `testing/sim/src/scenarios/new_directories.rs`. Before the fix, the same workload with 240 laptops failed in 5 of 8 rounds.
