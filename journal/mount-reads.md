# Reads and copies on the mount

At fd01d72, `cp -r` of 20,000 small files took 124 s against 18 for `get -r`, the first `ls -l` 5.9 s, and 20 point samples of a GeoTIFF fetched 160 MB for 14 MB of tiles.
`cp` within the drive uploaded the file again.

The figures here are single runs of `benchmarks/mount-reads.sh` with debug builds, at a load average of 70 to 120 on 32 cores. **Bytes are reliable; times are not.** Options without a figure were rejected by reasoning.

| Change | Before | After |
| --- | --- | --- |
| Reading ahead: 20 samples that touch 26 chunks | 67 to 73 MiB | 34 to 35 MiB |
| `copy_file_range`: `cp` of 170 MiB, of which 73 were cached | 97 MiB fetched and everything uploaded; 4,875 ms | Nothing fetched or uploaded; 223 ms |
| Prefetch: `cp -r` of 600 files behind Starlink | 52.0 s (`get -r`: 5.8) | 4.5 s (`get -r`, which has got its bulk fetch meanwhile: 1.3) |
| Prefetch: `cp -r` on the loopback, ms for each file | 11.5 to 14.5 | 7.8 to 9 |
| `READDIRPLUS`: first `ls -l` of 1,000 files | 709 ms | 947 ms, and 623 ms for 2,000: the noise exceeds the gain |

[Timed runs](mount-round-trips.md#published-figures) of all changes together gave 610 to 789 ms for the first `ls -l` of 5,000 files, against 1,422 to 2,039. At that rate **20,000 files miss the goal of 1 s**; they were not timed.
`cp -r` took 8 to 11 times as long as `get -r`.

## Listings

A listing gives attributes only where a lookup would be answered from that listing: while no change of the directory can have been missed, and from 256 names. It only creates inodes. A path that has one, a directory and a
unit's file are left to `lookup`, which follows moves and snapshots. So a second `ls -l` does no more work than before.

`READDIRPLUS_AUTO` was rejected: it gives attributes only after a lookup, and `cp`, `du` and `find` read the whole directory first. The price is that a plain `ls` creates an inode for each file.

## Reading ahead

The old rule doubled its window with each cached block before the one being read. Tiles are scattered, so chance neighbours and the blocks that it had fetched itself counted as a run. The new rule counts bytes that were read.
Half of the run bounds the waste at 1.5, but would take a photo 6 round trips. So a run from offset 0 gets four times its length, after the 256 KiB in which a header and the kernel's own read-ahead fit.

## Prefetching files

A prefetch must not count as a read, and the peer records a possession for every reply with content. The bulk read of `get -r` does that too.

| Option | Verdict |
| --- | --- |
| **Fill only the peer's cache** | Chosen. `open` and `read` ask the peer as before, so neither freshness nor evidence can change. |
| Keep the bytes in the mount, and report reads to the peer in batches | It saves one of two requests for each file, but another interface could save before it learns of the read. |
| Also let the event stream stand for the check at `open` | It saves both, but `open` would lag the peer. |
| Prefetch only within a directory | Each directory would cost a listing and a new ramp, about 5 round trips. |

Only whole files earn a window, so a program that reads the thumbnails of photos prefetches nothing. A listing of several pages is sorted only within each, so both the listed order and the order by name count.

**The goal of 1.5 times `get -r` is missed.** With the content on the peer, a file still takes three requests of the kernel and two to the peer, one after another, with 30 context switches.
The mount used 3.1 ms of CPU time for each file and the peer 4.5. Both profiles are flat: in the mount, the records of base versions take 15%, context switches 13% and `/proc` about 4%; in the peer, database reads take 14%.
`get -r` shares one request among 256 files. Only the two rejected options would approach that.

**Lookups.** The timed runs took 3.4 ms a file. Counters showed why: each `open` waited for a lookup of its head at 3 servers, since a listing subscribes to nothing and the bulk fetch skips heads. The prefetch now subscribes to
64 files with each lookup. For 1,000 files, lookups fell from 1,009 to 43 and requests from 3,167 to 270; one run of each with debug builds took 14.9 and 7.5 ms a file. A run with 6,000 files did not end within its 80 s.
A laptop now drops the older half of its 4,096 subscriptions instead of all, which is unmeasured. A server keeps 8,192 for each laptop, for 2 minutes, so a longer copy makes those lookups again. A watch that covers listed files would remove them.

**A wrong guess.** With 2 sites, `cp -r` behind Starlink took 11.5 ms for each file before any prefetch: both sites had replicas. The benchmark needs 8.

## `copy_file_range`

| Option | Verdict |
| --- | --- |
| Commit the copy in that call | `cat a b > c` would publish `a` alone. |
| Copy the bytes into the draft, and save by reference | It still downloads the file. |
| **The draft overlays its origin in place of the saved version** | Chosen. Reads, later writes and unsaved edits already handle ranges that only a version has. |

The call reads the source's first byte, so that the mount and the peer record the read as they did. A save by reference has no fast commit, so files below 256 KiB are copied as before; that bound is an estimate.
