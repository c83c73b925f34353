# Save-to-read on the field profile

## Problem

`meshdrive-testbed bench --profile field --sites 10 --servers 20 --laptops 40` had failed saves and reads without any
fault. The load fills half of each slow link.

A temporary log line for each WAN message, with its method, length and duration, showed where the rest went:

- Half of the bytes that an LTE site queued for small saves were abandoned copies. A lost or queued ping replaced the
  server that was receiving the save.
- Fetches were hedged after 5 s on a downlink that was already full.
- Speculative pushes waited 36 s at the median for a geo site.
- Priorities held only within a connection. A small save got the same share of the uplink as each bulk transfer.

## First round

One 60 s run for each row, on emulated links and a shared machine, so differences under about 30% are noise. The figures
are save-to-read p99 in seconds, for saves up to 1 MiB. Failures count every size, of about 4,200 writes and 9,000 reads.

| Change, cumulative | Load average | Starlink | LTE | Geo | Failed writes / reads |
| --- | --- | --- | --- | --- | --- |
| Before | about 65 | 3.8 | 6.3 | 9.4 | 9 / 1 |
| Before, again | 165 | 3.8 | infinite | infinite | 15 / 92 |
| Urgent messages open the window, downloads tolerate the uplink's queue, short messages overtake further | 78 | 2.1 | 2.6 | 6.4 | 0 / 10 |
| The same, again | 112 | 2.1 | 2.7 | 6.2 | 1 / 12 |
| Bulk pushes are dropped behind 250 ms of queue | 223 | 2.4 | 2.6 | 5.6 | 3 / 1 |
| The data path makes no duplicates at slow sites (a32b69b) | 182 | 1.4 | 1.8 | 4.8 | 1 / 1 |

On an idle machine c7a3ff8 then gave 0.30 s on fibre, 1.28 on Starlink, 1.51 on LTE and 5.5 on geo, with one failed write and 4
to 6 failed reads in each run ([bugs/early-net.md](bugs/early-net.md)).

## The floors

They had been estimated as 2.5 round trips plus the upload of 720 KB: 0.12, 0.55, 0.8 and 3.6 s. That was too generous. A
save's class is the slower of its writer's and its reader's links, and most saves of a slow class have a faster writer.

The benchmark now computes a floor for each save, from its two links and its length, and reports the same percentile of
those. At p99 with seed 1 they are 105, 465, 548 and 2,101 ms. So LTE and geo had not met the goal either: all classes
were at 2.5 to 3.1 times their floors. The formula was fixed before the changes below.

## Second round

The slowest saves of each class were listed with the other writes to the same file and the traffic of both sites. There were
three causes. A slow writer held the file's turn during its upload, for up to 4.3 s. Urgent messages got 64% of a link at
times. And small transfers shared a link equally with large ones.

Each change was switched off alone in one binary. 10 sites, seed 1, one 60 s run each on a shared machine. The fibre and geo
classes have under 300 saves, so their p99 is the third slowest, and differences of 30% there are noise.

| Save-to-read p99, ms | Fibre | Starlink | LTE | Geo |
| --- | --- | --- | --- | --- |
| Before | 330 | 1,153 | 1,414 | 6,252 |
| Only the larger window ([congestion-control.md](congestion-control.md)) and the fixed timeouts | 322 | 1,106 | 1,504 | 4,460 |
| All changes | 201 | 854 | 994 | 3,533 |
| All but the trunk ([slow-site-trunk.md](slow-site-trunk.md)) | 311 | 972 | 1,457 | 4,266 |
| All but small reads through the hub, and fewer acknowledgements | 232 | 925 | 1,178 | 6,797 |
| All but the late Prepare | 296 | 972 | 1,167 | 3,488 |
| All but forwarding slow sites' appends to a recently saved file | 210 | 823 | 1,037 | 3,558 |

**The late Prepare** leaves when a streamed upload has reached its holders, or when the link should have carried an inline
one. If the file was saved in the last 5 s, it waits for the receipts, which costs that writer a round trip. A slow
overwrite of a busy file now loses to a faster one that began later, where it used to block it. Conflicts still fell, from
235-254 to 199-214 a run.

**Forwarding** was removed for showing no gain. That was a wrong conclusion from 10 sites, where geo writes 2% of the saves.
With 30 it writes 6%, and an append holds the turn for up to three of its round trips. Restored for geo alone, it gave, with
60 peers and seed 2: fibre 737 to 531 ms, Starlink 1,037 to 823, LTE 1,313 to 1,213, geo 4,874 to 3,429.

## Result

6641ca8 and 9318ee7 alternately, seeds 1 to 3, 50 s, as multiples of the floor. The later commit also sends votes straight
to the sites, and lacks the forwarding. Both fleets and a fan-out ran at once on one otherwise idle 32-core machine.

| Fleet | Commit | Fibre | Starlink | LTE | Geo |
| --- | --- | --- | --- | --- | --- |
| 10 sites, 60 peers, saves up to 16 MiB | Before | 2.8, 32, 2.9 | 2.9, 3.3, 2.8 | 2.7, 2.5, 3.1 | 2.3, 2.4, 2.2 |
| | After | 1.7, 1.9, 2.4 | 1.8, 1.5, 1.7 | 1.9, 1.8, 2.2 | 1.6, 1.5, 1.5 |
| 30 sites, 120 peers, saves up to 8 MiB | Before | 6.7, 37, 3.4 | 3.0, 3.3, 3.2 | 2.8, 2.8, 2.5 | 2.1, 2.3, 1.9 |
| | After | 2.1, 8.1, 5.0 | 2.2, 3.1, 2.2 | 2.1, 1.9, 2.0 | 1.5, 1.6, 1.5 |

No call failed in the six later runs. With 30 sites a version was on all 120 peers after 422 to 449 ms at p99, from 1,350 to 2,039.

The final code, a883a7c, ran only on the shared machine: 30 sites with 60 peers, seeds 1 to 3. Fibre 2.3, 4.1, 5.2; Starlink 1.7,
1.7, 1.9; LTE 1.8, 1.7, 1.7; geo 1.3, 1.5, 1.4.

## Third round: turns of refused writes

The fibre class's tail was attributed to geostationary overwrites that hold the turn for their round trip of 670 ms. A list of its
slowest saves showed that those overwrites had been *refused*, and a stale write should begin no turn.

A distant ballot is 335 ms old on arrival, so on a busy file a newer one has been promised. The retry named no base version, in case
it had to complete another record, and so took a turn. Now a commit's first 3 attempts name it, unless a record has left (121e716).
On virtual time, an append beside such a retry takes 2 round trips instead of 12.

`bench --profile field --sites 30 --servers 30 --laptops 30 --max-size 8MiB --duration 50s`, release builds alternately, seeds 1
to 3, beside 2 or 3 other fleets on one 32-core machine. The later commit also has the changes for failed servers in
[direct-votes.md](direct-votes.md), and some to start-up. No save failed.

| Save-to-read p99, ms | 96e54f1 | 89fa377 | Times the floor, after |
| --- | --- | --- | --- |
| Fibre | 287, 212, 533 | 191, 337, 185 | 1.8, **3.2**, 1.7 |
| Starlink | 937, 815, 895 | 776, 783, 839 | 1.5, 1.4, 1.6 |
| LTE | 1,231, 1,130, 1,075 | 959, 994, 1,065 | 1.6, 1.4, 1.6 |
| Geo | 3,275, 4,102, 3,713 | 3,231, 4,107, 3,654 | 1.4, 1.4, 1.4 |
| Conflicts, all classes | 261, 244, 242 | 248, 239, 237 | |

The fibre class has about 200 saves, so its p99 is the second or third slowest, and seed 2 got worse. A development build on the
shared machine gave 243, 272 and 182 ms in 60 s runs.

Letting a near writer cut a distant one's turn short was not built. It would refuse distant overwrites that succeed now, and
refused saves are not in the percentile.

## What remains

With 30 sites the fibre class meets its 210 ms in half of the runs. Its slowest saves are appends behind successful writes of slower
sites: 270 to 300 ms behind one Starlink write, and 700 to 900 ms behind a geostationary one or a queue of several. Only a
well-connected server that proposes for the slow writer would remove that. It exists for appends, and was not built for overwrites.
