# Save-to-read of files from 1 to 64 MiB

## Problem

Photos of 3 to 25 MB are a crew's daily bulk. On `fibre` (60 ms, 50 MB/s a peer, 1 Gbit/s a site), fd01d72 took 376 ms for 4,096 KiB, 570 for 4,300 KiB and 700 to 825 for 9 MB.
The floors are 144, 148 and 240. Above 4 MiB every step waited for the one before. By reading the code, with *T* as one copy's time on the writer's link:

| Step | Before | Now |
| --- | --- | --- |
| Confirm the path | 1 round trip, before the first byte | Beside the upload |
| Hold back the first 4 MiB, in case the rest compresses | A few ms | Not if the first chunk is incompressible |
| The chain: the writer's site, then two remote holders | *T* + 1 round trip + a whole chunk at each hop | *T* + 0.5 |
| Its acknowledgements | 1 | Not awaited |
| Receipts | 1, beside a Prepare | 0.5, straight to the acceptors |
| Votes | 1 | 0.5 |
| The reader's site fetches | 2 and a copy | Pushed meanwhile |
| The last hop | *T* from one server, up to 8 chunks | *T* / 3 |

With a round trip of 600 ms, which hides the machine's load, a save of 4,300 KiB on 30 real peers took 3,284 ms before and 1,257 after, and its read 743 and 46 (debug builds, medians of 15).

## How the commit overlaps the transfer

A decided record must have durable content, so no acceptor may vote before it knows that. The times are by arithmetic, after the last byte.

| Option | Saved after | Verdict |
| --- | --- | --- |
| Raise the limit of exports, whose voters hold the content | 1.5 round trips | A prototype cut 9 MB by 19 to 23%. It moves the cliff, writes 5 copies, puts a directory's photos on the same 5 servers, and leaves one server for the last hop. |
| Commit on 3 receipts from the writer's LAN | 1 | The loss of that site would leave a decided version without content. |
| Name 2 holders at the writer's site and 1 elsewhere | 1.5 | The loss of that site would leave one copy. |
| Early requests for receipts, then a fast commit with them | 2.5 | Simple, but a hop too slow for the goal. |
| Holders send their receipts to the voters unasked | 2 | A voter cannot tell whether a remembered receipt predates the no-op after which its holder released the tree. |
| **Voters ask the holders that the record names** | 2; 1.5 with a split tail | Chosen. The request follows the proposal, so the receipt is as recent as a classic one, and the stored vote is the same. It costs 45 short requests. |

## Each change

`print_save_to_read_times` in `testing/sim/src/scenarios/medium_files.rs` runs the shipped services on virtual time, with FIFO links at `fibre`'s rates. It has no CPU or disk time.
 Cells are the median save and the median save-to-read in ms, with five sites reading.

| Build | 1 MiB | 4,096 KiB | 4,300 KiB | 9 MB | 16 MiB |
| --- | --- | --- | --- | --- | --- |
| Claimed path, stripes from 4 MiB, fragments, fetched receipts and pushes; not measured apart | 101, 104 | 158, 225 | 210, 248 | 289, 370 | 446, 577 |
| With a split tail | | | 171, 218 | 258, 357 | 414, 571 |
| With balanced stripes | 101, 104 | 158, 225 | 164, 190 | 255, 302 | 414, 524 |

- **The split tail.** Only the last half round trip of bytes needs to skip the first remote holder. Sending everything twice would double the time on a site whose uplink is the limit.
  The site's uplink for a quarter of a round trip is the best length in both cases. Alone it made the slowest save of 9 MB slower (335 ms), because one server could have the last chunks, and sent each twice.
- **Balanced stripes.** Among 9 chunks on 3 servers, the busiest has 4 or 5 by chance, and the reader waits for it. The writer now tries keys until a chunk's ID falls to the next server: 3 encryptions
  instead of 1, or 0.75 ms for each MB by arithmetic. Assigning stripes to holders at first use would cost nothing, but a site without a holder would have to derive its gateways from a placement that changes
  with each failure. Passing the chunk's index to gateways would have needed both. Holders with unequal disks do not take the stripes in turn, and gain less.
- **Who gets pushes.** Every photo at 30 sites would use up the budget of small saves. An announcement that sites answer arrives a round trip late. So sites subscribe by reading, and the first photo of a directory is fetched.
- **Pushes to laptops** that merely read the directory were not built. Two of them at a holder's site would take its servers over their limit and delay the chain. Pins prefetch as before. Watching laptops do not.

## Real peers

`benchmarks/medium-files.sh` with release builds on an idle machine, in 3 alternating runs. All peers shared one disk. p50 in ms:

| Size | Goal | fd01d72 | d8aa210 | Saved; on virtual time | Read; on virtual time |
| --- | --- | --- | --- | --- | --- |
| 1 MiB | 120 | 199, 200, 201 | 136, 139, 135 | 123; 101 | 10; 3 |
| 4,300 KiB | 225 | 591, 541, 588 | 270, 277, 273 | 223; 164 | 45; 26 |
| 9 MB | 350 | 799, 807, 764 | 447, 465, 499 | 340 to 387; 255 | 85 to 99; 47 |

**All three goals are missed.** The gain for 1 MiB is that of path claims, and none of this entry's. The p99 was 156 to 176 ms for 1 MiB, and 569 to 1,006 for 9 MB.

The guess was that computing adds 30 ms at any size. It adds about 10 ms for each MB to the save, and 5 to the read. Neither was traced.

- By reading the code, a holder wrote each chunk to the cache, and only after the last one copied its whole share to a durable pack and synced that: 27 MB on one disk for a photo of 9 MB.
  It now writes a chunk among its replicas and syncs it on arrival. That also halves the bytes that it writes. The table predates this change.
- A read fetches every chunk before it decrypts the first, so that it cannot fail after its first byte. The benchmark's own generating and verifying of the bytes count too.

## Why exports stay

By arithmetic a stream would now beat an export by 20 to 35 ms from 2 to 4 MiB, which is why 4,300 KiB is faster than 4,096. But an export has spares, so two paused servers cost it nothing, while a stream waits
1.7 s for a holder that is not yet suspect. It is also pushed to sites that have never read the directory, is read cold in one round trip, has 3 replica references instead of 9, and commits fast from a slow site.
1 MiB is unchanged: one copy to the relays, 1.5 round trips, and about 30 ms of computing.

## The relays at the writer's site

f5c89c7 had that site's servers send a copy to each voter. The simulator's transport had hidden the site's rate, so no schedule ever ran it. On virtual time, save-to-read in ms:

| | 300 KiB | 700 KiB | 1 MiB |
| --- | --- | --- | --- |
| With those relays | 77 | 94 | 109 |
| Without | 72 | 100 | 104 |

The model's links have no priorities, so pushes delay the first row by a few ms. No real run showed a gain, and they sent 4 copies over the uplink, so de3ce10 removes them.

## Small pushes among 30 sites

At [full size](where-the-time-goes.md) the five acceptors of a busy directory sent every push: 11 copies each, against 30 ms for a second level. Their sites' other servers are one LAN hop away, and now share them, so none sends
more than 6. The first version gave the seed that the writer serves first 8, since the greedy plan saw it free earliest.

## Wrong guesses

- Sending every index page with the early requests seemed free. With chunks of 16 KiB it added 4% to the writer's bytes. Only pages in transit go along, and only up to 1%.
- Fragments for every stream between distant sites seemed free too. On a loaded machine, loopback counts as distant, and `put` took 33 CPU seconds for a GB instead of 26 to 28. Only saves of up to 64 MiB use them.
