# Sparing slow sites the records that they do not use

**Removed before its release**: see [the bug](bugs/deferred-heads-hide-files.md). The rest describes the removed design.

## Problem

Every server received, verified and stored every record. A slow site that did nothing got 1.8 KB for each save in the drive with one
server, and more with each further one: 260 GB in 30 days at 50 saves a second. The goal is 200 bytes. A record with its 5 signatures and its
manifest is about 1 KB, so no encoding reaches that.

The bytes came from three places: the assembler's copy, the announcement to each server, and anti-entropy. Under load two servers' fingerprints
nearly always differ by the records in flight, so each round compared ranges.

## Options

| Option | Verdict |
| --- | --- |
| Slow servers act as laptops, and laptops poll remote servers | Not built. Each cold level of a path costs a WAN round trip, 700 ms on a geostationary link, and a cut-off site reads nothing new. |
| No message for an unused directory; refresh it at its first use | Not built. It has the same cost for each level, also when nothing has changed, which is the usual case in a large drive. |
| Skip only the pushes | Not built. Each start of a laptop needs a quorum sync, which would pull everything that was skipped, and wait for it. |
| A notice for each head, and the record on demand | Chosen. A read of an unchanged file stays on the LAN. |
| One server of the site follows, and the others follow it | Not built. It would make the cost independent of the number of servers, but one failure would delay all three polls of a laptop. |

## What the design needed

- **A second fingerprint.** After a change of supplier, a comparison of the stored heads would list every range with a deferred head. Fingerprints
  are sums, so the known heads are the stored ones, minus the superseded slots, plus the deferred slots. The acceptor still sees only the stored ones.
- **A delegated quorum sync.** The supplier syncs and names a cursor. No fallback is needed, because a shard is deferred only if each quorum has a
  well-connected acceptor.
- **The sync round in each deferred head.** Without it, a cut-off site could not tell a head that is merely old from one that a laptop has
  already seen superseded at another site.
- **Correctness at the follower.** It decides from its own reads, watchers and holds which notices it fetches. The supplier's pushes only save time.
- **Events.** A head is deferred only while no stream covers it, so its version counts as older than every stream.

## What failed

- The first follower changed supplier after a timeout of 1 s and 3 round trips. With 2 s of delay on every message it never finished a sync. It now
  hedges, so a slow reply still counts.
- The former supplier kept pushing for 15 s after a change. The follower now tells it to stop.
- A laptop's lookup times out after 750 ms, and then uses its stored head, which may be days old. A longer timeout would have delayed offline reads
  by 7 s on a geostationary site. The server now answers after 400 ms that it is still fetching.
- The first commit had a cycle of three locks: the follower's state, a shard, and the laptops' sessions. Reading found it; no test did.

## Tests

`crates/gossip/tests/gossip/notices.rs` has the scenarios. The simulator draws no slow site. With a temporary patch that put one or two
servers and all laptops at one, 6,249 schedules broke no safety rule, and 14 did not recover in time. All three kinds of those failures also occurred
with deferral switched off, in 8 of 1,829 schedules: a demoted writer's call that never ends, a laptop's old view of the servers, and a pin that lacks a file.

Two fault runs on `field` with 6 sites, 15 servers and 8 laptops passed, with pins, directory moves, old and empty disks and one-way partitions.
One benchmark run at a load average of 126 had 38 of 781 saves fail, and its record was not kept. The build before, run beside it, had a median of 1.8 s and
no failure. A repetition had none either.

A later build passed a third fault run with every kind of fault. In 4,180 schedules with the same patch it broke no safety rule, and only the
first kind of failure remained, 6 times.

## Result

One build with deferral on and off in turn, on an otherwise idle 8-core virtual machine with the `field` WAN emulated. docs/gossip.md has the commands.
The bytes are those that the emulator delivered to the median site, which is slow and has no laptop. Each cell is one run.

| KB/s into an idle slow site | 2 servers, off | on | 4 servers, off | on |
| --- | --- | --- | --- | --- |
| 1 new file a second | 7.1 | 3.6 | 13.6 | 7.1 |
| 50 new files a second | 138.3 | 7.3 | 235.5 | 14.7 |
| 50 saves a second of the office load | 145.0 | 10.2 | 247.7 | 18.1 |

The office load at 12 sites, with 8 saves a second for 60 s. A site uses each directory for the first time during the run, so most
reads meet a deferred head. Save-to-read up to 1 MiB in ms, for seeds 1 to 3, with 106 to 210 saves in each cell:

| Link | p50, off | p50, on | p99, off | p99, on |
| --- | --- | --- | --- | --- |
| Starlink | 135, 121, 130 | 141, 143, 147 | 808, 988, 919 | 759, 799, 1,094 |
| LTE | 177, 179, 178 | 203, 204, 201 | 853, 1,185, 1,414 | 894, 1,217, 1,454 |
| Geostationary | 818, 1,066, 779 | 830, 918, 803 | 5,195, 5,096, 5,058 | 5,315, 5,090, 4,449 |
| All | 190, 180, 196 | 224, 220, 235 | 3,298, 3,984, 3,020 | 3,315, 3,584, 2,819 |

The median rose by 35 to 40 ms, and the p99 did not change beyond the noise: the upload of the largest saves sets it. A first read waits one round trip for the
record instead of a half. Prefetching the content during that wait was not measured alone.

## A new server

A server with an empty disk had no cursor, so it compared all heads and fetched every record: 8.7 GB at 10 million files.

| Option | Verdict |
| --- | --- |
| It answers from other servers, like a laptop, until it has synced | Not built. It is the only way to be ready in constant time, but its laptops' subscriptions and streams would have to change their source. |
| The comparison asks which of the missing heads may be deferred | Not built. It would send every file key up the slow link. |
| It first pages through a notice of each head | Chosen. The comparison still follows, so the listing cannot omit anything. |

Watched trees do not count during that listing, or else one mount at the site would make it fetch everything. No stream has begun before a shard's first sync.

Bytes that the server received until it was ready, in the simulator, with all files in one directory:

| Files | Before | After |
| --- | --- | --- |
| 1,100 | 685,755 | 44,722 |
| 11,000 | 6,902,693 | 420,948 |

That is 38 bytes for each file, or 380 MB at 10 million by extrapolation, plus the records of directories. At 40 Mbit/s the goal of one minute is still missed, and the time of the
database writes was not measured. A well-connected server still fetches every record.

With a temporary patch that made one site slow and listed at any number of heads, 11 of 5,000 schedules did not recover, and 12 with the listing off. Each had a demoted writer's
call that did not end. An upload now ends when its peer learns that it has lost the writer role, and those 11 seeds pass. Of 6,000 further
schedules, seed 20461 violated `TransactionsAreAtomic` on a well-connected server, [for another reason](bugs/early-gossip.md#a-pin-served-half-of-a-file-set).

## Left open

- **A mount in use watches the whole drive**, so its site gets every record until 15 minutes after the last use. The mount needs only the directories that it has
  cached. For that, a laptop would have to name them in its polls, since a new session at another server knows nothing of earlier reads.
- Servers at well-connected sites still verify and store every record.
