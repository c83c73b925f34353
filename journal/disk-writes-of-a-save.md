# The disk writes of a save

## Problem

At 50 office saves a second, 120 servers wrote about 3 MB/s each: over 30 bytes for each saved byte ([where-the-time-goes.md](where-the-time-goes.md)).

## Count

**Scaled down** to 32 servers at 8 sites on one busy machine: `meshdrive-testbed bench --sites 8 --servers 32 --laptops 8 --workload office --files 400 --max-size 1MiB --duration 45s`.
So a server is an acceptor of one save in 6, not of one in 24. `strace -y` followed one server for 30 s. Each column is one run, the second of a development build.

| For each save in the drive | Bytes, 6a77c4d9 | Syncs | Bytes, now | Syncs |
| --- | --- | --- | --- | --- |
| SQLite's write-ahead log | 7,411 | 0.016 | 1,074 | 0.001 |
| Its checkpoints | 1,671 | 0.001 | None in those 30 s | |
| The redo log | 1,148 | 0.20 | 1,195 | 0.29 |
| **The database** | **10,230** | | **2,270** | |
| Packs, which did not change | 16,207 | 0.07 | 31,805 | 0.08 |

The traced server had other shards in each run, which explains the packs and most of the syncs. After the first run, the median server's packs had over 30,000 bytes for each save.

The frames of all redo logs show the rows, for each new head:

| Tables | Rows | Bytes |
| --- | --- | --- |
| The head (20) | 1 | 868 |
| Its slot and its range's fingerprint (21, 22) | 2 | 81 |
| The index of the packs (50, 52, 53) | 3 | 105 |
| Votes, history and replica references, on acceptors (30 to 34, 60, 210) | 1.3 | 245 |
| Others, the catalog's queue among them | 0.5 | 217 |

So the rows are small, and SQLite made 9 KB of 1.5: each commit, once a second, rewrites a page of the table and of both indexes for each row.
A server that is neither acceptor nor holder requests no sync for a save.

`write_bytes` in `/proc/PID/io` was a wrong guide: it showed 75,000 and 68,000 bytes, far more than the system calls wrote. The kernel probably charges a whole large folio for each small write after a sync. That was not checked.

## Options

| Option | Verdict |
| --- | --- |
| A busy database syncs its redo log once a second, and commits every 15 s | Chosen. The database writes 4.5 times less. The log already has every batch, so a sync means what it did, and an unsynced write still leaves the memory within 1 s. |
| Only a longer delay of the commit | Not built. A killed process would lose 15 s of heads instead of 1. |
| Pushed content stays in memory until it is read | Not built. It would remove most of the packs' bytes, but a site could then read a colleague's recent small files neither from its LAN nor during an outage. |
| Only a site's second copy stays in memory | Not built. By the load's distribution of sizes, those are a tenth of the pushed bytes. |

The gain is that of pages which several rows share within 15 s. In a drive of millions of files with evenly spread saves it will be smaller, and that was not measured.
The cost is up to one more sync a second, and a start after a crash replays about 8 MiB at most. A full disk may fail the first commit 15 s later; until then, syncs succeed only while the redo log has room.

## What remains

The 30 bytes for each saved byte are mostly **one cached copy at each of 30 sites**. Those writes are sequential, and nobody syncs them. The budget for pushes bounds them at 32 MB/s for a site.

## A test that relied on the old delay

`server_whose_index_hides_heads_restarts_itself_and_keeps_its_replicas` failed once after this change. It killed a server 1.5 s after its last save and then deleted heads from SQLite, but they may have been only in the redo log, so nothing was damaged.
It now stops the server with SIGTERM, which commits every row. Its assertions are unchanged.
