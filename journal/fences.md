# Fences without seals

**Problem.** With path claims, a file's acceptors attest the directories above it, and a directory's move must first reach them. Two fast votes can
force a record, so a fence needs 4 of 5 acceptors. A move must still work with 3, and two acceptors of a replaced generation can vote late.

**Decision.** Both cases are the handover, which exists already. With 2 silent acceptors, the roster begins a generation in which one of them
does not attest. And a ready acceptor refutes any vote of an earlier generation that it lacks. [The design](../docs/design/fences.md) has the rules.

## Options

| Option | Result |
| --- | --- |
| A *seal*: a quorum stops its fast votes, one acceptor decides every open slot, and stores the heads and the sealed generation at a quorum. Recovery ignores sealed votes, and prepares twice before it adopts two fast votes. | A model found no violation in 1,000,000 schedules, and all 21 of its mutations failed. Built later, [as a fallback](seals.md). As the only rule, it needs a stored number that catch-ups, handovers and epochs copy, a driver with three phases after *every* handover, and a renewal afterwards. |
| Fence only a quorum. Votes store their claims, and recovery reads the links and discards the votes whose link has ended. | Rejected by reasoning. A record may be decided while the third acceptor has never seen it, so each fence must sync heads. And a mover that skips the fence would make a slot decide two records, where it now only permits a stale path. |
| Each acceptor merges a quorum within its generation, and then refutes votes. | Rejected by reasoning: a promise from before the merge lets a proposer adopt later votes, so it needs the second Prepare again. A new generation voids that promise. |
| A generation that omits the silent acceptor's boot ID. | Rejected: that acceptor then needs a catch-up from 3 others, so the shard stalls if two others are cut off when it returns. |
| Suspend both silent acceptors. | Rejected: their return would need a renewal at once, so a flapping link would add generations without bound. |
| Suspend whom the mover names. | Rejected: one laptop could add a generation to every shard each second. |
| Fence all servers, without grants. | Rejected: 10 moves a second need 10,000 acknowledgements at 1,000 servers, and one shard without a quorum stops every move. |

The chosen rules are not in that model. The simulator checks them, with epochs, on the shipped code.

**Cost beside the seal.** The first move of an outage needs the roster's quorum, and about 2 s. The outage adds two generations, not one.

**A wrong guess:** that saves need the roster's quorum too, so that this costs no availability. Classic commits do not. Model-run independent testing killed 3 of 9 servers,
all of them acceptors of the roster. 9 of 17 moves of directories in which saves still succeeded then failed, and none of 21 without claims. [Seals](seals.md) now serve that case.

Three of the model's mutations change nothing here, by reasoning:

| Mutation | Why it is harmless |
| --- | --- |
| Two attestations confirm a path. | No fence leaves two attesters in an active generation. So two are now enough, among a quorum's answers. |
| A sync before readiness counts. A stopped acceptor acknowledges a fence. | A sync brings the new roster to the link's quorum, and so to any later mover, which then fences the new generation. Both rules stay, since they cost nothing. |

## Measurements

Six servers and a laptop ran on loopback, as debug builds on a machine with a load above 300. Each second, 10 jobs saved two files in a new tree, moved it, and at once
saved through the old path from another peer. None of 420 moves failed, and no later save reached a moved tree.

| Phase | Moves | Median, s | Slowest, s | New roster records |
| --- | --- | --- | --- | --- |
| All servers run | 50 | 0.06 | 0.15 | |
| 2 paused | 100 | 0.07 | 1.2 | 2 |
| They have resumed | 60 | 0.09 | 0.38 | 0 |
| 2 killed | 100 | 0.21 | 1.4 | 2 |
| They have restarted | 50 | 0.05 | 0.21 | 2 |
| After a cold start | 60 | 0.08 | 0.29 | 3 |

Each of the 15 mutations fails its scenario in `scenarios/fences.rs`. They were run as switches in one build.

## Holes in the first version of the rule

Only the proposer refuted votes at first. Reasoning found four ways in which all of a quorum can still come to hold a late vote. Each has a scenario and a mutation.

| Way | Rule |
| --- | --- |
| The third acceptor returns with an empty disk, and copies the vote. | A catch-up refutes votes too. |
| It restarts during the handover, and catches up in the *stopped* generation. | An acceptor that has a generation's first state takes no earlier vote. |
| The two voters stay for another generation, and a new acceptor inherits from one of them. | A handover deletes the acceptor's own refuted votes. |
| All five restart, and the epoch's merge sees two fast votes. | The merge refutes votes too. |

The generation in which `recover` merges its survivors begins without a handover. Its acceptors refute nothing, or they would drop decided records.

## Grants that a restore has undone

| Option | Result |
| --- | --- |
| After an epoch, each move fences all shards. | Rejected: for good, one shard without a quorum would stop every move. |
| The epoch's record lists the servers that did not answer its survey. | Rejected: a server can get an undone head after it has answered. |
| A move tells the shards whose generation predates the epoch, and those get a renewal. | Chosen. Acceptors that wait for their own cold start can acknowledge that. |
