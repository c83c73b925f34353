# Appends to one hot file

**Problem.** A turn at a log takes 2 round trips, so one file admits at most 8 saves a second at 60 ms. The goal is 50.

All runs: `meshdrive-testbed bench --profile fibre --sites 20 --servers 20 --laptops 20 --workload hot-append --size 1KiB
--files 1 --duration 15s`, emulated WAN, on a shared 32-core machine at load 40 to 270. The baseline is a release
build and the others are development builds. "Pause" rows use 6 sites and 6 servers, of which 2 stop for 10 s of 30.

| Version | Load | Saved | p50 / p99 of the save, ms |
| --- | --- | --- | --- |
| `baseline`: writers take turns | 50/s | 108 of 1,012 | |
| 1. Forward to one acceptor, which commits up to 32 appends in a slot. After 24 round trips the author commits by itself | 50/s, 5 runs | 206 of 1,012 once; all in 4 | 411-479 / 518-623 in those 4 |
| 2. The author waits while the batcher is live | 50/s, 2 runs | all | 426-460 / 553-623 |
| | 100/s, 2 runs | 61 of 1,984; all | 1,933 / 2,333 in the second |
| | pause, 5 runs | 658 to 1,729 of 1,731 | |
| 3. Acceptors remember abandoned ballots; a file stays hot at a peer that had to wait; duplicates share a queue entry; the batcher answers retries; 64 a slot | 50/s | all | 605 / 886 |
| | 100/s | all | 882 / 1,703 |
| | pause, 3 runs | all | 481-500 / 898-1,128 |

The changes of row 3 were measured only together. In the pause runs the batcher is among the victims by chance.

## Shorter batches

A batch took 3 round trips, because its receipts followed the promises. The author's quorum read, which keeps it from
handing its body to a removed server, also waited for the undecided slot. Development builds at load 130 to 210, after 3 s of
warm-up:

| Version | p50 / p99 of the save, ms |
| --- | --- |
| With [direct votes](direct-votes.md), 2 runs | 434-444 / 544-569 |
| Receipts beside the Prepare, and a read that does not wait, 3 runs | 354-397 / 1,284-1,354 |
| The same, and a batch of one append keeps the file hot for 400 ms, 1 run | 361 / 465 |

The second row was a surprise. Shorter batches are more often a single append, which did not count as a batch, so all
writers went back to the log's queue for over a second.

The third row was luck. Release builds on an idle machine had a p99 of 975 to 1,090 ms, against 616 to 632 at `b4444d6`: one
direct commit as the head still sent writers to the queue, where they made more such heads. Now a peer that has shared a batch
keeps forwarding for 1 s. Release builds alternating at load 50 to 80, seeds 1 to 3:

| Version | p50 of the save, ms | p99 |
| --- | --- | --- |
| `b4444d6` | 485, 498, 467 | 644, 1,112, 623 |
| All of these changes | 341, 335, 329 | 422, 416, 414 |

The first 2 s of a sudden load, which the warm-up hides, still take up to 1.8 s.

## What failed

- **Falling back after a timeout** made overload permanent: each author that gave up queued at the log ahead of the
  batcher's next turn, which made more authors give up.
- **Leaving the queue did not free it.** A resent Prepare that arrived after its abandonment queued again, and later held
  a 660 ms turn for nobody. My first guess, that large batches were too slow, was wrong: 32 appends took 100 ms.
- **Sending retries back to their authors** cost one turn for each. `tests/drive/appends.rs` sends every append twice,
  and timed out at 90 s with this and the previous fault; it takes 3 s now.

## Options not built

- Always forwarding would add 2 round trips to every uncontended append.
- One version for a whole batch would be cheaper, but the API promises a version for each write.

## A batcher without enough servers

`a_peer_of_another_drive_is_rejected` failed once in a full check, and 10 times in 70 s of runs with 20 fleets on 4 cores. With 3 live
servers, a laptop forwarded an append whose fast commit was slow. The batcher does not count itself as a replica, so it waited for a
third until the append's timeout, although the author could have counted all three. An author now forwards, and waits for a batcher,
only while 4 servers respond. The same load then had no failure in 60 s.

## Crowds

On 2,400 peers, 600 laptops appended to one file at once, and 486 got `outcome_unknown` after 10 s. The limit is 2 round trips, and the goal 25, or 1.5 s.

The figures are the simulator's: 10 servers at 10 sites, 60 ms apart, and 600 laptops that append 100 bytes each. Its peers compute in no time and its links have no rate, so it shows the round trips and
the requests of the failure, but not the failure itself.

| Change, alone unless it says otherwise | Saved after, round trips: p50 / p90 / last | Requests | MB |
| --- | --- | --- | --- |
| 6a77c4d9 | 24.2 / 34.3 / 36.9 | 92,157 | 67 |
| A. Acceptors refuse the appends of a crowd in the first round trip | 17.7 / 27.8 / 30.4 | 42,945 | 36 |
| B. 128 appends a slot instead of 64 | 19.7 / 24.7 / 24.7 | 91,850 | 75 |
| **A and B, as kept** | **13.2 / 18.2 / 18.2** | **42,595** | **45** |
| A, and 256 appends a slot | 10.6 / 13.1 / 13.2 | 42,499 | 62 |
| With idempotency keys, whose paths the batcher reads: A and B | 14.6 / 20.7 / 20.7 | 42,665 | 45 |
| The same, with that read beside the Prepare, as kept | 13.1 / 18.2 / 18.2 | 42,626 | 45 |

Each author gets the whole record as its proof, so the batcher's replies grow with the batch: 11 MB at 64, 20 MB at 128 and about 38 MB at 256. The simulator sends those in no time. At 1 Gbit/s the last step
would lose half of its gain, and on a slower link all of it, so 128 was kept.

What remains of the 18 round trips is about 3 before the first batch, and 2.5 for each of 6 batches, of which the first is nearly empty. A batch could keep its ballot and build on its predecessor's
proposal, for about 1 round trip each. That is a new commit rule, and was not built. Each laptop still sends its content to 5 acceptors once: none can know of the crowd earlier without slowing a lone append.

On real processes, 240 laptops of a development build on one machine at a load average over 100 saved all appends of 6 rounds, with 78 to 100 requests for each.

With laptops 700 ms from every server, 60 simultaneous appends take 3.8 s instead of 7.2 s.

| Option | Why not |
| --- | --- |
| Forward after the first lost slot | 2 or 3 overlapping appends take 2 or 3 round trips directly, and at least 4 through a batcher. A writer cannot tell them from a crowd. |
| A shorter timer | It would send lone appends to the batcher whenever servers are slow. |
| Count a new head from the batcher as its progress | An author whose own request was lost would wait until its deadline. It asks the batcher about its own append instead. |

In a closed volume the batcher is the last writer. If that wrote long ago it may be offline, and a log that refuses everybody would get no new one. Such appends therefore compete directly for 6 round trips, as before.
This is a precaution from reading the code: `simultaneous_appends_do_not_wait_for_a_last_writer_that_has_left` has only 6 writers, and passes without it.

## A few overlapping appends

At full size, 9865c5f1 took 389 to 547 ms for three appends that overlapped an overwrite and each other. The slowest single append of 6a77c4d9 took 347 ms. The last of 6 simultaneous appends took 538 ms instead of 945.
The end times suggest that all these went through the batcher: a batch of one, and the rest about 140 ms later. That build still counted overwrites as contention. The run has no trace of them.

The simulator showed a worse case. The last of 3 appends loses two slots, and proposes again after about 5.5 round trips. The timeout of 6 round trips then dropped that proposal while its votes were on their way back.
The batcher could only find it decided, and the author needed two reads besides: 8 round trips in all. Now a first attempt waits until 3 round trips after its last proposal. `append_whose_proposal_is_in_flight_is_not_forwarded` counts that.

`print_durations_of_overlapping_appends` gives p50 / p90 / the maximum in ms, for 40 rounds of saves that begin within one round trip, with up to 5 ms of jitter:

| Saves | Before | Before, and a rival's vote answers with a promise, as in 6a77c4d9 | **With the wait** |
| --- | --- | --- | --- |
| 2 appends | 91 / 156 / 169 | 118 / 155 / 240 | 91 / 155 / 168 |
| An overwrite and 1 | 131 / 142 / 151 | 127 / 143 / 261 | 130 / 141 / 150 |
| An overwrite and 2 | 203 / 300 / 357 | 200 / 274 / 306 | 203 / 299 / 356 |
| 3 appends | 158 / 319 / 944 | 154 / 291 / 900 | 155 / 320 / **416** |
| An overwrite and 3 | 278 / 890 / 1,000 | 248 / 821 / 1,000 | 272 / **439** / **697** |
| 4 appends | 352 / 922 / 1,000 | 419 / 608 / 932 | 407 / **606** / 1,029 |
| 6 appends | 522 / 609 / 966 | 513 / 615 / 1,000 | 539 / 616 / 1,016 |

Each 1,000 is rounded to whole seconds. The first guess, that the new handling of [split votes](split-votes.md) was the cause, was wrong: the middle column has the same tail.
The first fix let every attempt wait. 200 appends to a missing file then took 25.9 round trips, and failed their test's bound of 25. So an attempt that the acceptors cannot refuse for contention does not wait.

Not fixed:

- A loser whose rival has 4 fast votes asks the acceptors for the slot, which costs one round trip. The answers with those votes go to its election instead of the assembly of a certificate. That was seen in traces, and not measured alone.
- Two writers that lost the same slot propose again within a few milliseconds, and split the next one.
- A forwarded append takes at least 5 round trips: the refusal, the author's read, the way to the batcher and back, and its Prepare and Accept. The maximum of 1 s with 4 and 6 appends was not examined.
