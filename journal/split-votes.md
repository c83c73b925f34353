# Split votes and shared directories

## Problem

240 laptops that each saved a file below the same 4 missing directories took 5 to 12 s at full size, and some failed. The machines were 21% busy.
The simulator showed the same without any cost of CPU time: 10 servers at 10 sites, 60 ms apart, 16 shards. In one round, 240 saves sent 3,255 classic
Prepares, 8 Accepts, and all failed, after 10.6 s at the median. Every figure below is from the simulator's virtual time, one run each, unless it says otherwise.
`print_durations_of_concurrent_creations` in `testing/sim/src/scenarios/new_directories.rs` prints the current ones.

There were four causes:

1. A FastAccept is also a Prepare. Each loser's ballot joined the acceptors' queue, and got an exclusive period in turn. Those with lower ballots were rejected, and prepared again.
2. The 4 slots had different winners, so every intent below the first directory was aborted. All peers then raced again for each directory, one after another.
3. A peer that confirmed its path asked for grants, also in logs whose head was an aborted intent. The refusal of that grant took a classic ballot: 240 of them, ahead of the real creation.
4. The second attempt of each file was classic, since an acceptor gave no fast vote to a request whose aborted intent it had.

## Options

| Option | Outcome |
| --- | --- |
| A parent intent names the directory's ID instead of its entry, so that any winner serves | Rejected unbuilt. It would take 3 round trips. But the winner's attestation may precede the call, or its slot may be years old. A writer with a stale head would then save into a directory that was moved before its call. The file's own acceptors cannot attest the path, since a new directory has no grants. |
| Equal records from all creators | Not possible: a record has its writer's signature, and a manifest its author, time and spelling. |
| The oldest fast proposal keeps all promises, and resolves the slot in 2 round trips | Not built. Promises are per log and only rise, so it needs a second order of ballots for each slot. It would gain one round trip. |
| An acceptor resolves the slot | Rejected unbuilt. A single fast vote has too few attestations to be completed, so it could often decide only a no-op. A server also lacks the key of a closed volume, and cannot create a directory for others. |
| **The writer with the most votes resolves the slot, and the author of the highest aborted intent creates the rest** | Chosen. Neither rule affects safety. [The design](../docs/design/fast-commits.md#split-votes) has them. |

## Each change's own gain

240 saves begin at once. The first rows omit one change from an *intermediate* build, which lacked the later ones.

| Build | p99, ms | Prepare requests |
| --- | --- | --- |
| Before | 18,000, and all fail; 1,363 in a round that began over 10 ms | 13,400 to 16,300; 2,600 |
| Intermediate | 431 | 20 |
| Without the immediate answers and the single resolver | 10,908 and 873 in two rounds | 23,226 and 3,649 |
| Without the confirmation of the path by the first answers | 10,663, through cause 3 | 18,527 |
| Without the wait for the author of an aborted intent | 861 and 982 | 45 and 50 |
| Without the second proposal of all remaining directories together | 615 | 20 |
| Without the proof of an abort by a later head that has at most one version | 611 | 20 |
| Without a target slot in the resolver's Prepare | 491 | 20 |
| With a quorum read by each loser, to see whether it had won | 490 | 20 |
| Adding: a fast vote after the request's aborted intent; a needless grant is dropped, not refused | **371** | 20 |

The last row's gain is the fast vote's. The dropped grant, and two further changes, matter when the saves begin over 250 or 500 ms:

| Build | p99 over 250 ms | Over 500 ms |
| --- | --- | --- |
| Before | 4,980 | 904 |
| Intermediate | 629, with 575 Prepares | 734, with 1,001 |
| With the fast vote and the dropped grant | 575, with 25 | 579, with 25 |
| The first answers confirm the path also if they show grants | 485 | 479 |
| A read of a directory does not wait for an undecided grant | **362** | **362** |

With 100 leaf directories in 7 groups, the p99 fell from 1,446 ms to 524 ms. The paths of the later run had one more shared directory.

On real processes of a debug build, on a machine with a load of 70, 120 laptops saved in 0.7 to 0.9 s at the median of 6 rounds, and none failed. Before, such a round took 10 to 13.5 s.

## Wrong guesses

- The first build met 431 ms and looked finished. Only the run that omitted the confirmation showed that the fallback still took 10 s, through the grants. A late writer takes that fallback.
- "No record after my slot" was the first condition for confirming a path by the first answers. A grant follows a new directory within a round trip, so it failed for every late writer.
  The condition now bounds the version and the marks.

## What stands in the way

The limit is 1 round trip, and the result 6: 3 for the split slots, 1 for the second proposal, 1 for the file, and twice a half for learning another peer's record. The 240 file intents stop
the [direct votes](direct-votes.md), so those halves are not saved. Each further branching of the paths adds 1.5 round trips, because a second proposal covers only its author's branch. So the goal of 0.4 s holds
for one shared path, and is missed with 100.

Concurrent `mkdir` calls with idempotency keys for one existing directory still commit a no-op each. That was read, not measured.

## At full size

With 9865c5f1 on 120 servers and 2,280 laptops, 240 such saves took 2.4 s once, and 0.9 to 1.5 s in repeats. 60 took 0.41 s. **None of this is fixed.**

**The files' second attempts were classic.** In one site's message trace of a repeat, all 5 writers knew the directories after 0.44 s. Each then sent a Prepare, asked for receipts 0.21 s later, and was done
after 0.80 s. By count, a fast attempt would have saved 0.29 s. The probable cause is suspicion: servers began to send reports of suspects 0.20 s after the start, and a writer makes no fast attempt while 3 of 5 acceptors are suspect.
All 240 files have the same acceptors, and a report holds for 6 s. The trace does not name the suspects.
In the simulator, false reports of 8 of the 10 servers raised 40 saves from 311 ms and 20 Prepares to 581 to 640 ms and 235 to 250 Prepares. A fix would let a writer's own recent answer from an acceptor outweigh a report.

**The 2.4 s are not explained.** One save ended after 117 ms, so one writer won every slot, and no vote was split. 38 others ended after 1.3 to 1.5 s, and the rest after 2.2 to 2.6 s. That run has no trace.
Two timers would fit the first step: the winner settles its intents after 1 s, and an acceptor completes a vote after 0.8 to 1.2 s. So would a lost handshake, since the laptops had few open connections.

The guess that late answers fire the timers of this design was wrong in the simulator. Neither the wait for a slot's resolver nor that for a rival's directory expired in any of these runs:

| Run | Last save, ms |
| --- | --- |
| 40 writers of 4 KiB | 311 |
| The same, with each answer to a FastAccept up to 100 or 300 ms late | 490 to 548, and about 1,000 |
| One of them begins 40 ms early, and wins every slot; with answers up to 0, 100 or 300 ms late | 167, 323, 643 |
| 120 writers, with each message up to 10, 50 or 150 ms late, 5 rounds each | 454 to 471, about 1,000, and 2,000 to 3,000 |

So the duration grows with the delay of each of about 12 successive messages. The simulated fleet has one server at each site, where nobody reports suspects, and its connections need no handshake.

## Safety

Three rules are new, and each has a mutation that its scenario detects: the attestation before a writer adopts a rival's directories, the fast vote after an aborted intent, and the proof of an abort.
The checker's rules for current paths, repeated requests and linear history cover them. The bound on versions and marks has no mutation: the answers also bring the writer the newer heads, so no scenario was found in which only it prevents an error.
Nor has the read that skips undecided grants; a scenario checks that it waits for a mark.
