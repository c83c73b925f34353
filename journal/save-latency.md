# The tail of save-to-read with fast commits

## Problem

With [fast commits](fast-commits.md), the median was near its floor, but p99 missed most goals: 81 to 83 ms for 64 KiB (goal 80), 224 to 231 ms for 1 MiB (160), and up to
388 ms below new directories (90). [Packet loss](packet-loss.md) has its own entry. Sizes near thresholds and removals were unmeasured.

## Where the time goes

A scratch build logged each message and each step of a save. These are medians in ms, from one run each of 42 peers at 6 sites on `fibre`.
The host withheld CPU time, and logging adds some.

| Step | 1 MiB | 2 MiB |
| --- | --- | --- |
| Receive the first chunk of the body | 1.6 | 1.5 |
| Resolve the path, and look up the head | 1.7 | 2.1 |
| Compress, encrypt and store | 3.9 | 5.7 |
| Build the tree and seal the record | 0.8 | 1.7 |
| From the proposal to the certificate | 126 | 156 |
| Of that, an acceptor's 3 syncs: pack, index, vote | 2.6, 0.9, 0.7 | 3.0, 0.9, 0.7 |
| The reader sees the version | 3.5 | 3.4 |
| The reader has the bytes | 11 | 35 |

For 64 KiB on a quiet host, the save took 71.2 ms, seeing the version 2.3 and reading the bytes 1.9. So 15 ms are above the round trip, and no step has
more than about 3 of them: 4 copies take 2.2 ms on the site's gigabit link, and each of 3 calls of the API has a LAN request. With the data in memory instead of on
the disk, the median was 78.4 ms instead of 78.8 on a busy host. So the 3 syncs were left as they are.

## Causes and changes

| Cause | How it showed | Change | Gain by itself |
| --- | --- | --- | --- |
| Each site got a push although most have an acceptor with the content, which readers ask first. At 10 MiB a second that exhausted the push budget (calculated). | Reading 1 MiB took 84 ms at p99. | A voter is its site's gateway. | 26 and 41 ms in two runs |
| The copy for the writer's LAN went first, and used up the burst of the upload limit. | It was acknowledged after 10 ms, and the last fragment after 84. | Fragments go first. | Not measured alone |
| Above 1.2 MiB nothing was pushed. At 30 sites, a tree of whole copies ended long after the commit. | Reading 2 MiB took 158 ms at p99, and 1 MiB at 30 sites 112. | Fragments are pushed while they arrive. | On virtual time, 30 sites have 2 MiB with the receipts. |
| A laptop deleted without looking up the head, so its fast attempt had no base. | Deletes took 127 ms at the median. | It looks the head up. | One round trip |
| A refused write closed the next slot, unless its only Prepare named a stale base. | On 2,400 peers, a third of the slow small saves followed a refusal. | The Prepare after a lost or refused fast attempt names the base too. | One round trip for the next save |
| A new file waited for the lookup of its head. | 1 ms | Up to 128 KiB are sent meanwhile. | Not measured alone |
| Above 4 MiB, a quorum checked the preconditions before the upload. | By reading | Not up to 16 MiB, if the writer's head satisfies them. | One round trip |
| With 3 acceptors up, the writer waited for a fourth vote. | 2.25 round trips | It waits for no suspect. | A quarter of a round trip |

## Pushing long saves

| Option | Why not |
| --- | --- |
| A tree of whole copies, without the size limit | Each level adds a hop and a copy's time. For 1 MiB and 30 sites it ends at about 200 ms (calculated), as a fetch does. |
| Each relay sends its fragments to all sites | It would send 5 copies at 30 sites, beside the fragments that the commit waits for. |
| The relay sends each fragment to one site, which sends it to the others | Chosen. Each site sends about one copy, and the push ends one hop after the holders have the content. |

One failed gateway spoils such a push for all sites until it is suspect. Readers then fetch, as before. Each relay checks its own push budget, so near the limit
some pushes stay incomplete. Fragments are therefore charged one by one, and the budget is 32 MB a second instead of 16.

## Wrong guesses

- **A classic commit while 2 acceptors are suspect** seemed the simplest way to save the wait for the fourth vote. On a loaded machine, the burst that creates the
  benchmark's files made all 18 servers suspect for 6 s, and every save in that time took two round trips. A false report has to stay cheap.
- **The upload limit** seemed to explain the 17 ms of a small save: 6 copies take 8 ms at 50 MB/s. Its bucket holds 20 ms, so they never wait.
- **A batcher that counts itself as a replica** would have needed no check for a spare server. But an author that is a server still needs a fourth, and its append would
  hold up the whole batch. So both checks use one function instead.

## What remains

- Overlapping appends to one file set the office load's p99. On virtual time the second of two takes 125 to 263 ms, and the last of three 314 to 681.
  [lost-slots.md](lost-slots.md) has the later changes.
- Above 4 MiB a save is streamed along a chain, commits classically and is not pushed. That took 1.8 times as long as 4 MiB do, until [the steps were overlapped](medium-files.md).
- Under CPU load a site can take its link for a slow one. Two gigabit sites announced 1 and 2 MB/s, and most saves of 64 KiB then committed classically.
  That was before sites probed their links.
- The slowest saves with two paused servers, during a removal and in one run with new directories were not traced. In those runs the save's own p99 was 129 to 203 ms,
  but for one with paused servers, so they probably fell back to a classic commit.

## Runs

Save-to-read p50/p99 in ms on a 32-core AMD EPYC virtual machine. journal/earlier-figures.md has the commands.

These are single runs of 6 to 20 s with seed 1, with only the parity and the first change above. The virtual CPUs waited for the host for 71 to 531 s in the
runs marked *, and for under 2 s in the others.

| Load | p50/p99 |
| --- | --- |
| 64 KiB* | 78.8/85.6 |
| The same before a removal; during it, which took 9.1 s | 75.6/80.7; 75.3/94.9 |
| The same on 6 servers; at 30 sites with 25 saves a second | 74.4/78.4; 84.8/101 |
| 0.5% loss* | 79/127 |
| New directories* | 168/402 |
| 1 MiB*, with and without logging; at 30 sites | 154/190, 166/215; 223/348 |
| 2 MiB*, with logging | 216/370 |
| 256, 480, 520, 1,200, 1,400 KiB and 4 MiB*, 29 saves each | 92/99, 104/118, 124/128, 172/210, 207/314, 348/519 |
| Office, up to 64 KiB; up to 1 MiB | 76/152; 77/200 |

These runs are of commit a2a45ac, with all changes. They did not alternate with an older commit. A cell has p50/p99 of the save, and then of save-to-read.
The rows of one group ran side by side. The virtual CPUs waited 58 s with seed 11, 3 s with seed 12 and 19 s with seed 13.

| Group | Load | Seed 11 | Seed 12 | Seed 13 |
| --- | --- | --- | --- | --- |
| 1 | 64 KiB | 71.9/77.8, 76.9/83.2 | 70.6/74.9, 75.0/80.3 | 70.9/74.9, 75.5/80.7 |
| 2 | 1 of 18 servers killed | 75/91, 82/102 | 72/80, 77/86 | 72/82, 78/92 |
| 2 | 2 of 18 paused | 76/94, 82/146 | 72/158, 77/205 | 73/155, 78/163 |
| 3 | 0.5% loss | 74/84, 80/93 | 72/78, 77/86 | 72/93, 77/106 |
| 3 | 1 MiB | 133/164, 147/188 | 125/136, 138/151 | 126/141, 139/156 |
| 4 | New directories | 75/93, 82/103 | 73/86, 79/94 | 73/169, 80/183 |
| 5 | 2 MiB | 164/245, 211/298 | 145/210, 184/271 | 152/201, 190/246 |
| 5 | Office, up to 64 KiB | 72/131, 77/138 | 70/134, 74/138 | 70/151, 75/157 |
| 5 | Office, up to 1 MiB | 72/165, 78/169 | 70/203, 75/207 | 71/159, 76/170 |
| 6 | During a removal | 72/203, 78/209 | 71/132, 76/136 | 72/129, 77/138 |
| 6 | 6 servers | 71/81, 76/90 | 70/76, 75/82 | 71/78, 76/86 |
| 6 | 1 of 6 servers killed | 72/135, 77/155 | 71/130, 76/142 | 72/134, 77/152 |
| 7 | 240 and 280 KiB | 83/86, 91/95; 84/92, 92/100 | | |
| 7 | 480 and 520 KiB | 92/108, 102/117; 115/120, 124/131 | | |
| 7 | 1,100 and 1,300 KiB | | 125/132, 139/148; 129/136, 144/163 | |
| 7 | 4,096 and 4,300 KiB | | | 209/255, 293/439; 373/432, 532/632 |
| 8 | 30 sites, 64 KiB | 77/93, 83/102 | | |
| 8 | 30 sites, 1 MiB | | 129/147, 142/162 | 136/169, 149/226 |

The slowest 1% of the office load were 14 appends, 3 overwrites and a delete. Sending the fragments first did not help a save of 520 KiB: it takes 124 ms either way.

## The busy site at 1,000 Mbit/s

Its p99 up to 64 KiB was 262 to 492 ms in three runs, against 97 to 111 at 400 Mbit/s. One run on a loaded machine, with the data in memory, had 153. The 60 peers shared a disk,
and that case ran last, so the writeback of the earlier fleets is a suspect. The scripts now delete each fleet's data at its end. Alone, the case then had 105, 104 and 102 ms, with [other changes](late-votes.md).

## The headline on two late commits

Each build alternated three times with 5faf64b, on 42 peers. A cell has the median p50, then each run's p99. 4e41cc4 used 10% more CPU time than 5faf64b.

| Load | Shortly before 7eccd08, seeds 61 to 63 | 5faf64b | 4e41cc4, seeds 71 to 73 | 5faf64b |
| --- | --- | --- | --- | --- |
| 64 KiB | 75 / 83, 81, 80 | 135 / 139, 139, 139 | 76 / 82, 81, 81 | 135 / 137, 139, 139 |
| Office, up to 64 KiB | 74 / 129, 127, 135 | 133 / 263, 262, 263 | 74 / 114, 161, 138 | p99 260 to 262 |
| Office, up to 1 MiB | 75 / 144, 147, 171 | 134 / 268, 265, 269 | 76 / 144, 200, 145 | 134 / 267, 267, 268 |

## A file's first append

A prototype's slowest 1% had small appends at about 135 ms. **Wrong guess:** that the writer fetches the base. An append to a single chunk reads nothing. The reader does: an import is not pushed, so a site without
an acceptor got the new chunk after one round trip, and then fetched the base. A holder now adds up to 64 KiB of the base to a push, unless it has pushed that before.
In the simulator, all sites then read such an append after one round trip instead of 1.5. The first version of that test passed without the change, because its import was too short to suppress the push.

Appending without the index page was not built. It needs a root above the old root, so the height would grow with each such append. A page is pushed with its save, and the reader of a file whose page is missing lacks its chunks too.

## Saves over 500 KB

A laptop at 50 MB/s needs 61 ms for 4 direct copies of 760 KB, and remote relays add half a round trip to the 15 ms of one. A prototype's median for such saves was 122 ms. But the site's link has 125 MB/s.

| Option | Time of the content beyond one round trip, by arithmetic | Verdict |
| --- | --- | --- |
| Direct copies | 61 ms | |
| Remote relays | 45 ms | Still used if the site is no faster than the writer, or has one server. |
| Votes for erasure-coded shares | About 25 ms | Not built. A vote would no longer be a receipt, which changes the commit protocol and repair. |
| **The site's own servers as relays** | 24 ms | Chosen, from 128 KiB. It is the existing export with other relays, and 4 copies leave the site instead of one. |

On virtual time, 800 KB take one round trip instead of 1.5. With debug builds on an overloaded machine, the median save-to-read of 700 KB was 279 and 252 ms, against 415 and 473 in alternating runs, all with a round trip for the path.
That shows only the direction. The writer knows that it is slower than its site only from its `upload_limit`, so a laptop on slow Wi-Fi gains nothing yet.

**It gave no measurable gain for the office load.** In 3 alternating runs its p99 was 154, 154 and 187 ms, against 153, 157 and 159 for its parent 8f9e85a. Small saves set that tail, and the relays were
[removed](medium-files.md#the-relays-at-the-writers-site).
