# Simulation

The commit protocol is our own, and its worst faults need four or five coinciding events. The simulator was written apart
from the protocol code. Current results are in docs/simulation.md. The counts here are from earlier versions on a loaded
machine, and their seeds do not replay on today's code.

## What to check

Results alone show a broken rule only if a client meets it in the second before acceptors repair the slot. So the checker
reads promises and votes, and checks every quorum that could be formed, then also each single acceptor after its catch-up.

## Making faults bite

Each of 46 patches removes one safety rule. Failures in schedules, for some of the rare ones:

| Patch | Uniform mix of all faults | Profiles, held messages, reads after each start |
| --- | --- | --- |
| `vote-under-old-key` | 0 in 3,280 | 8 in 4,411 |
| `laptop-uses-earlier-sync` | 0 in 3,312 | 10 in 572 |
| `laptop-trusts-old-disk` | 1 in 3,642 | 10 in 2,241 |
| `promise-without-sync` | 0 in 2,461 | 4 in 9,541 |
| `complete-lowest-vote` | 2 in 2,528 | 1 in 3,984 |
| `join-without-catch-up` | 0 in 2,778 | 0 in 9,483 |

The last went to 2 in 6,165 once faults wiped the latest voters and replacements preferred disjoint sets: an acceptor of
both generations hides a broken handover. These changes were made together, and not measured one by one.

Wrong guesses:

- Unlimited triggered faults fed on their own restarts, 9 lost disks a schedule, and few writes succeeded. They have a budget now.
- A patch that fails is not always detected. It also changes the schedule, and two "detections" were an error of the
  checker and an unrelated bug. The runner now requires the seed to pass without the patch, which would not have excluded
  those two: read the rule that a rare patch violates.
- The first stale-lease patch removed one of two redundant guards, and so changed nothing in 2,661 schedules.

## Bugs found

The owners' `bugs-*.md` files have the fixes.

| Area | Bug |
| --- | --- |
| Gate, P4 | A wiped laptop's retry of an old write, or its lease renewal, marked its head as current, and a read went backward. |
| Commit, P1 | Replaced acceptors deleted votes that the writer then counted as replicas. |
| Catch-up | An acceptor announced its incarnation before syncing it, so a mere power loss could cause the stall below. |
| Events | A laptop skipped a version when two servers pushed out of order. |
| Gate | A move out of a directory that had lost its name stayed unavailable for ever. |
| Laptop | It stayed attached to a server that could not sync. |
| Namespace | After a handover nobody recovered a file whose directory was removed. |
| Namespace | Writes into one missing directory waited for each other without a timeout. |

**Not fixed.** A server that restarts from an old or empty disk can report ready, and learn up to about 8 s later of a
higher incarnation that one other acceptor knows. It then catches up again. If 2 other acceptors have crashed meanwhile,
the shard stalls. Nothing is lost. The first guess was that one of them returning ends the stall. It takes both: the one
that returns must catch up too, only 2 acceptors are ready, and a cold start needs all.

## Failures of the long run

These seeds replay at d51a0b2. No check was changed for them, so runs of this length will meet their kinds again.

| Seeds | Diagnosis |
| --- | --- |
| 2420392, 2748312, 2919064, 3012130 | The stall above, with only one of two crashed servers restarted. |
| 2554226, 3063557, 3079748 | The admin's random replacement was decided after its call had ended and after the healing phase had read the roster. Two crashes then took the quorum of 3 or 4 acceptors. The workload should decide that slot first. |
| 2368654 | A file stayed without a path. |

The mutation runs also showed 4 `LinearHistory` reports for a move of `x/z` to `y/z`, two of which fail without the patch
too. `x` had become `y` between the two path resolutions, so the move rewrote its own source, on the base that its client
had named. The checker expects a new destination.

## Changes to the checks after a failing run

| Seed | Report | Finding | Change |
| --- | --- | --- | --- |
| 5 | Request applied twice | The checker counted an intent and its entry. | It counts the entry when it takes effect. |
| 1194 | Wrong base | A move onto itself has the source's base. | Modelled so. |
| 1413 | Skipped event | By the code, a version that the gate blocks is dropped once a later one passes; P3 forbids showing it. | A version may be skipped if its content was ever denied on that peer, or if it is part of a transaction. The second half is looser than necessary. |
| 3247 | Unconfirmed content in an event | The stream seems to have begun during the gate's check. | Any confirmation in the same run of the peer counts for events. Reads still need one during the read. |
| 5543 | 2 copies at success | It was a retry through a replica, a server of the same member. | Either that peer or the author counts as the writer. |
| 69191 | A laptop never catches up | A real bug, fixed. Its server had been removed, which the real transport disconnects. | Removed peers stop before the readiness check, not after it. |
| 64374 | No save with 2 servers down | The stall above. | First a 15 s delay before the crashes, and those in only 10% of the schedules. That hid the limit and was reverted. Now this case alone is counted, and must recover after one restart. |
