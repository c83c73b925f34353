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

## Changes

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

## Result

Three runs of c7a3ff8 on an otherwise idle 32-core machine, with 60 peers and not the full 2,400. No save up to 1 MiB
failed, and the checker found no violation. A version was visible after 437 to 471 ms at p99.

| Link | Save-to-read p99, s | Estimated floor, s | Median over floor |
| --- | --- | --- | --- |
| fibre | 0.35, 0.21, 0.30 | 0.12 | 2.6 |
| starlink | 1.28, 1.19, 1.29 | 0.55 | 2.3 |
| lte | 1.54, 1.51, 1.51 | 0.8 | 1.9 |
| geo | 5.5, 4.7, 5.5 | 3.6 | 1.5 |

The floor is 2.5 round trips to a fibre site plus the upload of the p99 save, which has about 720 KB. The goal is twice
the floor, so fibre and Starlink miss it.

## What remains

In the last run on the shared machine, the tail was writes that overlap another write to the same file. Small overwrites from Starlink take 367 ms at p99
alone and 1,101 ms when contended; small appends take 938 and 2,903 ms.

Each of the three runs had 1 failed write and 4 to 6 failed reads. Their causes were not recorded. On the shared machine
the write was an 11 MB save from the geo site that waited 10 s behind another commit of its own peer, and the read got
no content for 10 s.
