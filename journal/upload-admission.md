# Content waits where it has no timer

## Problem

Files of up to 4 MiB collapsed on slow uplinks, and larger ones did not. At 15 Mbit/s, `sync` had saved 10 of 30 photos after 100 s and 184 MB; one copy is 48 s and 90 MB.
At 1 Mbit/s, 35 of 50 concurrent saves of 100 KB failed, and the site sent 7.3 copies of the others.

A temporary log of every WAN request, by method, showed two causes. A save put all its fragments into the transport at once, and began its commit beside them.

1. **The commit's recovery repeated the upload.** The same 128 fragments of 4 photos were queued at 0, 2, 5 and 7 s, each time after 16 Accepts. An acceptor at the
   writer's site gets the content over the LAN and votes at once. The other votes are seconds away, so the slot is completed with a no-op. The new slot needs new receipts,
   and their collection began a new export behind the old one. (The log shows the Accepts and the exports; the no-op is from reading the code.)
2. **Waiting saves sent control messages, which go first.** Each asked 5 holders again every 2 s, and repeated its FastAccept every second. For 25 files of 300 KB at
   1 Mbit/s that was 4,638 requests for receipts and 1,340 FastAccepts: 2.5 MB, beside 22 MB of queued fragments for 7.5 MB of files.

**Wrong guess:** that the timeouts of the fragments' calls were the cause. They are 40 s or more. The first benchmark also missed the first cause, because its slow site had no
acceptor: the old binary then sent 1.10 copies of 25 photos.

## The rule

No request that has a timer is sent while the content that it needs still waits for the uplink. So content waits on the writer, in a window that acknowledgements
advance, and requests for receipts and the commit follow it. [The design](../docs/design/transfer.md#admission-to-the-uplink) has the values.

| Option | Verdict |
| --- | --- |
| Longer timeouts, scaled by the transfer time | Not built. The wait depends on other laptops' queues, which no peer knows. |
| Stream every save that does not fit the window, and commit it classically | Not built. A lone 1 MB save on Starlink would take 2 more round trips, and a small file more control bytes. |
| A site-wide queue at the gateway, with tickets | Not built. A protocol on the LAN, with its own failures. A late acknowledgement tells a laptop the same. |
| Fewer jobs in `put` and `sync` | Not built. It covers neither the API nor several laptops. |
| A window on each peer; the commit always follows the acknowledgements | Not built. It costs a lone save a round trip. |
| The same, but the commit of a lone save leaves with its last fragment | Chosen. |

Streamed chunks pass the same window in fragments. A whole chunk takes 17 s at 0.5 Mbit/s, during which the other saves would see no progress.

## What the tests found in the first version

| Fault | Rule |
| --- | --- |
| With an estimate 1,000 times too high, the window admitted everything, and the collapse was back: 3.0 copies. | Behind a slow uplink, local holders get their copies only after the export has arrived. A new slot's collection waits for the running one. |
| An outage of 5 s failed the waiting saves after 2.7 s, because they lost the progress that they had inherited. | A deadline only moves forward. |
| A save whose upload had failed still sent its FastAccept, and ended as `outcome_unknown`. | It takes the classic path, which refuses it. |
| A call that began in an outage failed after it, and the relay's fragments were all repeated: 1.11 copies. | A relay is replaced when it is silent while other sites answer, or has failed one fragment twice. |
| A replacement holder fetched from the holder at the writer's site: 1.61 copies. | That site is asked last. |

**Wrong guess:** that 345 refusals among 600 concurrent saves, with the whole fleet on one core, were a regression. The old binary refused 0, 147 and 285, and the new one 345, 348 and 371:
arrivals that a starved CPU spreads over seconds look like an overload. Leaving paced saves out of that detection changed nothing. With all cores, none was refused.

## Two faults of the transport

These are single runs of debug builds on a shared machine. Both changes were timed together.

- At 0.5 Mbit/s the estimate stayed at 41 of 60 kB/s. It grows only without a queue, and one slice of 4 KiB takes 65 ms there, which looked like one. The slice's time is now allowed for. The upload went from 1.94 to 1.32 times one copy.
- Queued fragments have bulk priority, and bulk backed off for any delay. When a route grew by 40 ms, 10 s passed with 1.4 MB sent. Where the measured uplink is the path's bottleneck, the window
  now stays at its estimate. The 30 photos went from 70 to 55 s. Extending that to a fibre site whose uplink is far
  below the remote downlink took an import at 100 Mbit/s from 1.45 to 1.23 times one copy, at a somewhat lower load.

## Small files

A file of 10 KB cost 23 KB: 8.7 KB of messages, and about 190 bytes of packets and acknowledgements for each of its 17 messages.

| Message | Copies | Bytes each |
| --- | --- | --- |
| Decided record | 5 | 750 |
| FastAccept | 5 | 550 |
| Request for a receipt | 5 | 257 |
| Announcement | 1 | 750 |

A slow site now leaves the first row to the announcement, and the saves of a backlog carry no plan for a push. That gives 18.7 KB, and still misses the goal of 16.
Two options were not built. Committing many files in one request removes the third row and most packets. Or the site tunnel could send a repeated payload as its hash, for an estimated 15 KB a file.

## Content at a metered site

An idle LTE site received 2.6% of a head office's import. A trace by method of 600 files showed mostly records, which every server gets, but also 55 files of 20 KB. With only two fibre sites
that site has acceptors, and a fast commit sends them the content. The writer stopped that only when it counted as importing, at 100 saves or 8 MB a second, so a slower import never did.

| Option | Verdict |
| --- | --- |
| Never send content to a slow acceptor | Not built. Every small save of such a drive would take two round trips. |
| Only if no other save is in progress | Not built. `cp -r` on the mount saves one file at a time. |
| A budget of 4 saves and 64 KB a second, which every save is charged to | Chosen. An import exceeds it within its first 64 KB. |

The benchmark now counts content apart: 0.00% of that import in one run, beside 2.8% of records and idle traffic.

## Costs

- A save that finds a backlog takes one more round trip, has no forward error correction, and is not pushed.
- Classes are strict, so a long save waits for as long as its own laptop fills the uplink with shorter ones. It does not fail.
- A small save on a laptop that is importing equally small files waits its turn among them. Those of other laptops do not.
- A holder that is slow, but answers pings, occupies the window of its writer's other long uploads.
- A relay that fails costs its fragments of one export again: up to 4 MiB.
- A fibre site whose estimate is far too high can still begin a commit early. With a factor of 15, the simulated import sent 1.08 copies.

The [earlier figures](earlier-figures.md#uploads-over-limited-uplinks) have the results.
