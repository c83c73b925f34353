# Pushing small saves during the commit

## Problem

Save-to-read took 3.5 round trips: two to commit, a half to announce, and one for the reader to fetch the content. The
content exists from the start, and is unreadable without the manifest, so it can travel during the first 2.5.

## Options

| Option | Verdict |
| --- | --- |
| Fetch on demand | One more round trip. Measured below; commit 6610084. |
| Content inside the announcement | Not built. One server would send 30 copies after the commit: 630 ms for 1 MiB at 50 MB/s. |
| Sites prefetch when the record arrives | Not built. It gains nothing for a reader that is already waiting. |
| Holders push along a tree that the writer plans | Chosen; commit a430f62. |

The plan is greedy: each site gets its copy from the server whose uplink is free first. That gives one level for 10 KB
and two or three for 1 MiB.

## Result

`bench --profile fibre --sites 30 --servers 120 --laptops 120 --duration 30s` on an otherwise idle 32-core machine, three
alternating runs of each, saves up to 1 MiB:

| | On demand | Push |
| --- | --- | --- |
| Save-to-read p50, ms | 232, 232, 230 | 174, 175, 173 |
| Save-to-read p99, ms | 408, 434, 429 | 326, 315, 309 |
| Fetching the bytes, p50, ms | 64 | 3 |
| Fetching the bytes, p99, ms | 102, 81, 81 | 20, 16, 13 |
| Median site's upload, MB/s | 1.5 | 4.4 |
| Median server's CPU, % of a core | 7.2 to 7.8 | 9.0 to 10.0 |

The remaining tail was in the commit, whose p99 was 250 ms even for saves up to 64 KiB.

## What the tests changed

These parts were checked on virtual time only, not timed one by one.

- A second copy for each site did not survive a paused forwarder at first, for three reasons in turn. The gateway went to
  the WAN without asking the server beside it. The second copies descended from the same forwarder as the first. And a holder
  supplied its own site's second copy.
- Requests to spare holders run to completion. Cancelling them at the third receipt would cut off their subtrees.
- An append pushes only its new objects, so a site that lacks the base of a small file fetches it when the push arrives.
- Pushing an import would copy it to every site. A budget for each writer turns the push and the spares off above 100 saves
  or 8 MB a second.
