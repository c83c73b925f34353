# Two roster branches each kept a quorum

**Symptom.** A peer left its branch only for a quorum of its own acceptors. After a drain on one branch, servers A, B and E had the acceptors A to E, and C, D and F had A to D and F. Each side had 3 of its own,
and stayed. That had stopped 2 of 1,025 schedules, whose seeds were not recorded. A scripted test reproduced it with only 2 old disks and one absent server. The later branch still decided
roster records there, but refused the test's save, since acceptors of that shard were on the other branch.

**Rule.** A branch that can never start again yields to one that works. It can never start if no quorum of its acceptors is ready and 2 are on the other branch, since a cold start omits at most one.
The other works if its own acceptors have a ready quorum. Readiness ends with a process, so no backup has it. The saves of the branch that yields are saved again, as after any restore.

| Option | Result |
| --- | --- |
| The acceptors before the fork decide | Rejected on paper: backups of retired servers would roll a working drive back. |
| The longer branch, or the higher ballot, wins | Rejected on paper: that can be the undone one. |
| Yield if one acceptor is on a working branch | Rejected on paper: one old disk beside such backups would suffice. |
| **Yield to a ready quorum if 2 acceptors are there** | Chosen. |

## What is inherent

**Neither branch is ready.** Take two runs from the same backup of A to F. In P, F is cut off and a role changes. In Q, E is cut off, the cold start omits it after the repair delay, and E is drained.

| History | Then | Must win |
| --- | --- | --- |
| P, a restore, Q | A and B get their disks from P. E still has P. All servers lose power. | Q |
| Q, a restore, P | C and D get their disks from Q. F still has Q. All servers lose power. | P |

In each, only 2 servers have gone back since the last restore, so the later run's saves must stay. Neither run has seen anything of the other, so the six disks are the same in both histories, except for the times of clocks.
Both branches therefore stop and report `roster_conflict`, and an admin chooses.

**Both are ready.** That takes a cold start of one branch on restored servers while the other runs on 3 further ones. The restored ones are either an intended rollback or stray backups, and nothing tells those apart. Both go on, and report the conflict.

The restore schedules that collect records still drain no server, since they restart most servers and then expect convergence without an admin.

**Tests.** `branch_that_cannot_start_yields_to_one_with_other_acceptors_that_works`, and `branches_with_other_acceptors_that_both_cannot_start_are_reported_and_decide_nothing` for the limit.
