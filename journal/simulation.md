# Simulation

The commit protocol is our own, and its worst faults need four or five coinciding events. The simulator was written apart
from the protocol code. Current results are in docs/simulation.md. The counts here are from earlier versions on a loaded
machine, and their seeds do not replay on today's code.

## What to check

Results alone show a broken rule only if a client meets it in the second before acceptors repair the slot. So the checker
reads promises and votes, and checks every quorum that could be formed, then also each single acceptor after its catch-up.

## Making faults bite

Each patch removes one safety rule. Failures in schedules, for some of the rare ones:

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

## The second catch-up

A server that restarted from an old or empty disk could report ready, and learn up to about 8 s later of a higher
incarnation: one that an earlier start had announced to a single acceptor before the disk was lost. It then caught up again.
If 2 other acceptors had crashed meanwhile, the shard stalled until both returned. In 1,053,000 schedules at d51a0b2 this
happened 10 times (seeds 2420392, 2748312, 2919064 and 3012130 failed; an exemption counted the others).

| Option | Result |
| --- | --- |
| Take the counter from the wall clock | Not built. A clock that was ahead once brings the stall back, and such a counter defeats the check against malformed jumps. |
| Report ready only after every reachable acceptor has answered | Not built. The acceptor with the old incarnation is often the unreachable one, and returns later. |
| Let an acceptor that has caught up once count itself in its second catch-up | Not built. It looks safe, since only the new incarnation must reach a quorum, but it changes a safety rule that the model checked. |
| Reserve the incarnation at a quorum before announcing it | Chosen. A reservation supersedes no answer, and every later start meets it. It only raises the counter, so no safety rule changes. |

The cost is one round trip and one sync for each start. The simulator now checks the cause (`IncarnationsRise`) instead of
waiting for the two further crashes.

## Replacements that name old boot IDs

A new acceptor skips its catch-up only if the roster record names its current boot ID. A record could be planned before a
server's restart, or from liveness that lagged behind it, and take effect after that server had reported ready. If 2 others
had crashed by then, the catch-up had too few sources and saves stalled. An operator who restarts servers and waits for
`ready` could meet this. Seeds 12464820 and 12671989 showed it at f12711f.

| Option | Result |
| --- | --- |
| Let the simulator's final crashes wait for such records (177dc41) | It hid the bug, and is reverted. |
| Also skip the catch-up in generations that begin after a linearizable read of the roster at the start | Built and not committed, because it widens the safety rule that the model checked. It passed 20,000 schedules, and would also remove the limit below. It needs a guard: a founder whose old disk names only itself as the roster's acceptor answers its own read. Consider it only together with a change of the rule and of the model. |
| Commit each start's boot ID to the roster | Not built. It would remove the limit below too, but every start, also in a crash loop, would add a record that all peers keep for ever. |
| At a start, commit a no-op only if some acceptor has an undecided vote | Not built. It misses an Accept that is still in flight. |
| At a start, commit a no-op only if no quorum is free of promises above the head; the proposer asks for boot IDs after its promises | Chosen. Either the starter sees those promises or the proposer asks the new run. No safety rule changes. |

The first version committed a no-op in most restarts, because the stored bound of promises was shared with the file logs and
ran 500 ms ahead. That, and an unconditional second round trip, failed 3 existing tests. The roster log now has its own exact
bound. A restart of 60 servers then commits nothing, or one no-op after an abandoned ballot. A roster ballot must also have a
counter strictly above the head's, since acceptors report counters without nonces.

The stall itself appeared in 2 of 622,962 schedules, so the simulator now checks its cause (`BootIdsAreCurrent`):

| Part that is removed | Failures in 4,000 schedules |
| --- | ---: |
| Readiness waits for the roster | 39 |
| The no-op | 4 |
| The proposer asks for boot IDs | 29 |
| None | 0 |

## Replacements that name no boot ID

A proposer cannot learn the boot ID of an acceptor that it cannot reach, and the rule then demands a catch-up. Optional moves
wait for that acceptor. A drain, removal or repair does not, because one dead server would block it for `repair_delay`. If the
acceptor became reachable before the record was decided, every server reported ready with the same roster, and further crashes
left its catch-up too few sources. At most 2 servers were faulty at once, so this was within the promise. No random schedule
met it, a scripted one did, and `Recovery` exempted it at first.

| Option | Result |
| --- | --- |
| Name the last known boot ID | Not built. It is safe, since a random ID that the proposer knows belongs to a process older than the record. But it is stale if the acceptor restarted meanwhile, which brings back the bug above and violates `BootIdsAreCurrent`. |
| Leave the unreachable acceptor out of the new set | Not built. Without a spare server the set shrinks, and the same crashes then take its quorum. |
| Acceptors refuse such a record once the server is reachable | Not built. One earlier vote still forces its completion. |
| The unreachable acceptor reports that it is not ready | It cannot know: only its link to the proposer may have failed. Each status call would need a quorum round. |
| The proposer reports that it is not ready, from before it asks for boot IDs until the slot is decided | Chosen. A proposer that restarts settles the slot anyway. No safety rule changes, and the exemption is deleted. |

So when all servers are ready with one roster version, no such record is undecided and every catch-up has ended. The catch-up
itself remains, as the boot ID rule requires. Crashes before that state can still stall the shard until those servers return,
and the unreachable acceptor's own status does not show the risk. That includes a proposer that stays down while its Accept is
delayed. `replacement_that_was_proposed_during_a_partition_causes_no_stall` fails `Recovery` without the change. It waits 20 s
for readiness instead of 10 s, because its held Accept makes the proposer's commit run into its timeout of 15 s.

## A schedule for the second round of a cold start

858,000 random schedules missed `single-round-cold-start`. My first guess was that the final confirmation of the sources makes the
second round redundant. It does not, because a catch-up changes a source's state and not its incarnation:

1. A, B and C vote for a record, and nobody gets the certificate. A and B lose their disks.
2. B, D and E answer A's round without the record. The request to C is lost.
3. B catches up from C, D and E. Only then C loses its disk, so at most 2 have lost state at once.
4. C restarts and answers A's resend. A has 4 answers, none with the record, and no source has restarted since its answer.

`scenarios/cold_start.rs` scripts this under the simulator's own fault bound, and the patch violates `CatchUpIsComplete`. A first
script dropped B's early requests, and B then did not always catch up in time. They are held instead.

## Long runs

| Commit | Schedules | Failures |
| --- | ---: | --- |
| d51a0b2 | 1,053,000 | 8, all of `Recovery`: 4 second catch-ups, 3 errors of the simulator, and a file without a path (fixed in 7a850d9) |
| f12711f | 622,962 | 17, all fixed since. The two seeds above were the last. |
| 13b00ae | 1,282,266, on 120 four-core VMs | 1: seed 13037453, an error of the simulator (below). The final crashes still waited for proposed replacements. |
| 0fde2bf, before its rebase | 259,681, from seed 22,000,000 | 0, and no counted stall |
| d091ef0 | 147,194, from seed 23,000,000 | 0, and no counted stall |
| 76b87ab | 1,471,538, from seed 20,000,000 | 0, and no counted stall |
| 1bb21e4, before its rebase | 300,000, from seed 40,000,000 | 0, without any exemption |

The runs of the two rarest mutations at d091ef0 each ended at an unrelated bug instead, so neither counts as detected:

| Seed | Bug | State |
| --- | --- | --- |
| 117239, also without the patch | Showing a version marked its file's earlier move as shown, and then raised the file's floor. A crash lost only the second write. An offline read then showed the source from before the move, after the destination had been shown. | Fixed: the floor is written first. `crash_after_a_read_does_not_expose_half_of_an_earlier_move` |
| 95949, with `single-round-cold-start` | A laptop learned of a transaction from the primary file's history, and had the other file's intent as its head because it was the writer. `await_intents` assumed that the streams had every version before that intent, but no server's change for version 4 had reached them. They got version 5 without it. | Fixed: the laptop first has a session deliver a quorum sync, so the server's own change supplies the base. Its streams end if that takes over 60 s. `intent_that_only_the_laptop_has_does_not_skip_the_version_before_it` |

Longer runs at 76b87ab detected `no-source-confirmation` (seed 34212648, `CatchUpIsComplete`), but not `single-round-cold-start` in 763,323
schedules. They also met seed 34136242, which failed without a patch (next section).

## One deadline for an append

In seed 34136242 (one hot file, round trips of 744 ms), a forwarded append with a timeout of 15.75 s took 41 to 46 s to report an
unknown outcome, and three such calls exceeded the 120 s of `Recovery`. Both the product and its stand-in overran:

| Code | Cause | Before | Test |
| --- | --- | --- | --- |
| Peer | Its loop checked the deadline, but gave the lease check and the direct commit a whole timeout each. | 14.2 s with a timeout of 8 s | `append_that_is_declined_late_ends_at_its_deadline` |
| Stand-in | It forwarded for a whole timeout and then began a commit, whose queue wait restarts with each earlier commit and excludes their uploads. | 26.9 s with 10 s | `forwarding_queue_and_commit_of_an_append_share_one_timeout` |

| Option | Result |
| --- | --- |
| Cancel the whole call at the deadline | Not built. It would also cancel the re-encryption after a key rotation and a pin's download, which are progress. |
| Pass the remaining time to `commit` | Not enough: a queue that makes progress keeps a commit for 15 s, however short its timeout. |
| Pass it to a commit with `QueueWait::WithinTimeout`, whose queue wait never restarts | Chosen, for the peer and the stand-in alike. |

The check is unchanged. The stand-in has no failure detector, so it waits for the server for half of the timeout. With the whole
timeout, a direct commit would never race an unanswered batch.

The seed passes now, but it is overloaded either way. It saved 5 writes in its first 55 s and 75 in 136 s; now its clients have
used up their calls by about then, with 1 saved. Over seeds 0 to 19,999, saved writes fell from 233,101 to 225,965 and unknown
outcomes rose from 244,134 to 265,473. A commit leaves the queue after three quarters of its timeout, so that none begins with
almost no time. That took the seed from 8 decided records to 12, and did not help the 20,000 (226,804 saved without it).

## A retry across a directory move

Request IDs are stored in each file's log, and the checker compared them within one log. So it could not see a write that
applied once in a moved directory and once in the new directory at the same path. A scripted schedule showed that at the first
try; 8,000 random ones with a drive-wide check did not, because only 1 in 25 commits a directory move.

| Option | Result |
| --- | --- |
| Look in the path's former logs (the earlier fix) | It misses a call that commits later, or that comes from a peer that has not seen the move. |
| Confirm the path with a quorum after the promises | Not built: a third round trip for every save. |
| Claim each key in the log that the path would have without any move | Complete, but not built: two commits, for ever, for each create below a directory that was ever renamed. |
| Commit a no-op with the request ID in the former logs | Chosen. Unbounded, a directory that is rotated daily would cost 365 commits a write after a year. So it covers 3 former directories, for 10 minutes after a peer first meets the move, on the monotonic clock. |

## Changes to the checks after a failing run

| Seed | Report | Finding | Change |
| --- | --- | --- | --- |
| 5 | Request applied twice | The checker counted an intent and its entry. | It counts the entry when it takes effect. |
| 1194 | Wrong base | A move onto itself has the source's base. | Modelled so. |
| 1413 | Skipped event | By the code, a version that the gate blocks is dropped once a later one passes; P3 forbids showing it. | A version may be skipped if its content was ever denied on that peer, or if it is part of a transaction. The second half is looser than necessary. |
| 3247 | Unconfirmed content in an event | The stream seems to have begun during the gate's check. | Any confirmation in the same run of the peer counts for events. Reads still need one during the read. |
| 5543 | 2 copies at success | It was a retry through a replica, a server of the same member. | Either that peer or the author counts as the writer. |
| 69191 | A laptop never catches up | A real bug, fixed. Its server had been removed, which the real transport disconnects. | Removed peers stop before the readiness check, not after it. |
| 64374 | No save with 2 servers down | The stall above. | First a 15 s delay before the crashes, and those in only 10% of the schedules. That hid the limit and was reverted. Then this case alone was counted, and had to recover after one restart. |
| 64374, again | | The stall is fixed. | The exemption is deleted. |
| 2554226, 3063557, 3079748 | No save with 2 servers down | The admin's random replacement with 3 or 4 acceptors was decided after its call had ended with an unknown outcome. The servers themselves never shrank a shard. | The admin retries with one request ID. The crashes wait until every shard has its full set of acceptors, which is a new check, and then follow every schedule instead of only those with an unchanged roster. |
| 4 in mutation runs | `LinearHistory` for a move of `x/z` to `y/z` | `x` had become `y` between the two path resolutions, so the move rewrote its own source. | Such a move must have the source's base. The checker now also compares the base's log, and the bases of all other parts. |
| 1413, again | | The loose half hid lost events of moves and file sets. | Only a version whose own content was denied may be skipped. A stream's first and last events are checked too, which found another gap (bugs/early-gossip.md). |
| 806, 4255 | Calls do not finish | The first stand-in for the append batcher made one commit for each append, which took minutes at 700 ms round trips. | It commits all waiting appends together, as a peer does. No check changed. |
| 427104 | Calls do not finish in 120 s | About 140 writes queued at one file with 600 ms round trips, and one returned each second. A peer's queued commits had just been changed to time out only without progress. | First each save extended the limit. That hid an unbounded wait, and was reverted. The limit is 120 s again, and the peer bounds the wait (bugs/early-lease.md). |
| 12464820, 12671989 at f12711f | No save with 2 servers down | Only the extension of the final crashes to every schedule could show this. A replacement named the boot IDs that servers had before their restart, and took effect after the crashes. Those servers then need a catch-up in the new generation, for which too few were left. | First the crashes waited until all servers saw each other's current boot IDs and every proposed roster slot was decided. That was reverted, and [the system is fixed](#replacements-that-name-old-boot-ids). A stall behind an acceptor that the proposer could not reach is counted, and must end when the crashed servers restart. |
| 13037453 at 13b00ae | The roster log has no quorum | The admin's random replacement named a server whose join had not returned, so that it never started, and the join's retry needed that quorum. The servers choose only running servers, and no command names acceptors. | Random replacements name only servers that have started at least once. |

## A million schedules without an exemption

At 032d40a, ranges from seeds 50, 51, 52, 53, 54 and 55 million ran 134,414, 117,740, 130,966, 142,652, 132,873 and 345,000 schedules.
None failed. The run before it still exempted one stall:

At commit 76b87ab, 1,471,538 schedules ran on 30 eight-core VMs, as `run --first-seed N --count 100000 --time-limit 170s` with
seeds from 20,000,000. They sent 5.4 billion messages, and had 17 million saved writes, 6.2 million old or empty disks, a million
removals and demotions, and 267,000 random replacements.

## The last three mutations

Seeds did not detect `ignore-vote-without-new-prepare` in 8,959 schedules, nor `no-source-confirmation` in 600. Each now has a scripted
scenario. The first drafts of both passed with their patches: the late proposer's promises waited for the first record's turn, and a
source with an empty disk answers no query before it has reserved an incarnation.

`no-cycle-check` removed no safety rule. With it, a move into its own subtree finds its own intent among the destination's ancestors,
aborts it, and fails as `unavailable`. The check only gives the clear error, which `move_into_itself_through_an_old_path_is_refused`
tests, so the patch was deleted.
