# Save-to-read with 2,400 and 10,000 peers

120 virtual machines of 4 cores, each with one server and its share of the laptops, and one 8-core load generator that
calls every peer over TCP. The network could delay only between 7 groups of machines, so the 30 sites were in 7 groups
60 ms apart, and 11% of the pairs of sites had no delay. Every packet passed a user-space tunnel: a LAN round trip, or a
call from the load generator, took 3 to 5 ms. Peers were limited to 50 MB/s; sites had no shared limit.

Each row is one run of `meshdrive-testbed bench --inventory`. Times are in ms.

| Commit | Peers | Run | Up to 1 MiB, p50 / p99 | Up to 64 KiB, p99 | Failed saves |
| --- | --- | --- | --- | --- | --- |
| `a624899` | 2,400 | 40 s, 10,000 files, 100 watchers | 189 / 468 | 277 | 0 |
| `a624899` | 2,400 | 60 s; 2 machines of one site lose power after 10 s | 189 / 316 | 256 | 0 |
| `a624899` | 2,360 | 45 s, 3,000 files, 2 removals (1.8 and 1.6 s) | 188 / 363; 506 around them | 340 | 0 |
| `358f5e3` | 2,400 | 50 s, 10,000 files | 185 / 295 | 249 | 0 |
| `358f5e3` | 2,400 | The same; 2 machines of one site pause after 29 s | 186 / 296 | 264 | 0 |
| `358f5e3` | 2,360 | 20 s, 1,000 files, every peer watches events | 348 / 1,144 | 914 | 0 |
| after `dcfe5c3` | 10,000 | 30 s, 5,000 files | 192 / 341 | 271 | 0 |
| after `dcfe5c3` | 10,000 | The same at 500 writes/s | infinite | | 1,170 of 17,394 |

The failing machines' own peers got no client requests. The checker found no violation in the first seven runs.

## Where the tail is

In the first run, saves up to 64 KiB that overlapped no other write to their file took 142 / 172 ms (p50 / p99 of
overwrites). Appends that did overlap took 452 ms at the median. A laptop that had measured no round trip assumed 20 ms,
left the log's queue after 120 ms and forwarded its append. It now assumes 100 ms. That change was not measured alone,
and the second run, on the same binary, was already much better.

What is left is the 3% of saves that wait for another save of the same file, and about 35 ms of tunnel in each result.

| Change | Gain by itself | Entry |
| --- | --- | --- |
| Push content to all sites during the commit | p99 408-434 to 309-326 ms, 240 peers | [small-save-push.md](small-save-push.md) |
| A waiting writer assembles its predecessor's certificate | p99 up to 64 KiB 282-371 to 233-317 ms, 18 peers | [lease-protocol.md](lease-protocol.md) |
| Batch a hot file's appends | 108 to all 1,012 appends saved | [hot-file-appends.md](hot-file-appends.md) |

Sending votes straight to the readers' sites came later ([direct-votes.md](direct-votes.md)).

## What gives way

- **Events on every peer.** A subscription watches the whole tree, so each laptop verifies every record. With 100
  watchers the last had a version after 80 ms (p99); with 2,360 after 875 ms, and saves slowed too. CPU was not
  sampled, so the load generator's 2,360 streams may be part of it. Anchoring a subscription at its prefix, as pins do, is the next step.
- **500 writes/s.** Latency grew throughout: the median save from 0.23 to 3.6 s, and reads of whole files to over 100 s at
  p99. The run was stopped at its time limit before its own check. The partial record shows 696 of 12,110 versions visible only after more
  than 5 s, and no wrong answer. The one load generator had received 65 GB through its tunnel over all runs, and pushing
  every small save to 30 sites is up to 3 GB/s at this rate. Which of the two saturated first was not isolated.

## The paused writer

Run once with curl on the 2,360-peer fleet: the holder was stopped for 20 s, a server at another site took the lease
after 12 s, and both late appends got `stale_lease`. The file held only the two legitimate appends.

After these runs a server had 172 MB resident, and four laptops 31 to 34 MB, of which 11 to 13 MB were not pages of the
program file. One idle laptop used 0.14% of a core.

## A comparison that failed

The first comparison with `baseline` used 240 peers and 10,000 files on one machine. All six runs reached their 135 s limit
without a result, at 19 to 23 busy cores. The one in journal/earlier-figures.md uses 60 peers instead.

## With direct votes

The same machines and method, with 8 MB socket buffers allowed, and runs of about 30 s. No save failed, and the checker found no violation.

| Commit | Run | Up to 1 MiB, p50 / p99 | Up to 64 KiB, p99 | Success to the last watcher, p99 |
| --- | --- | --- | --- | --- |
| `baseline` | 3,000 files | 241 / 376 | 306 | |
| `f12711f` | 2,000 files | 152 / 256 | 187 | |
| `f12711f` | All peers watch the directory of rank 3 | p99 369 | 274 | 137, of 31 saves |
| `13b00ae` | 10,000 files, seed 1 | 158 / 287 | 202 | |
| `13b00ae` | The same, seed 2 | 155 / 269 | 198 | |
| `13b00ae` | All peers watch the directory of rank 1 | p99 491 | 377 | 232, of 74 saves |
| `52f6b93` | 10,000 files, seed 3, 100 watchers | 156 / 277 | 219 | 123, of 289 saves |
| `52f6b93` | 3,000 files; 2 machines of one site lose power after 15 s | 158 / 265; 256, 281 and 260 in each 10 s | 215 | |
| `52f6b93` | 3,000 files; 2 removals of 1.4 s each, and the paused writer | 156 / 458; 718 around the removals | 426 | |

- Against `baseline`, direct votes removed 29 ms from the median wait for visibility, and pushes 60 ms from the median read. A server
  sends 1.2 MB/s instead of 0.45 for that.
- The median save-to-read is 156 ms here and 132 ms on one machine, which has no tunnels. That difference is as large as the miss of the
  200 ms goal. This is an inference: the fleet was not run on a faster LAN.
- One run at `f12711f` timed out while it created its files; c897c6c fixed that. The fault runs of `13b00ae` were interrupted, and have no result.
- Right after the three runs of `52f6b93`, laptops had 28 MB resident at the median and 33 MB at most, and servers 148 and 157 MB.
- The paused writer lost its lease after 10.2 s. Both late appends got `stale_lease`, and the file held only the two legitimate ones.
- A scaled fan-out to 2,279 pinned laptops ended after 49.0 s, 1.23 times the floor, with a median of 44.9 s. All 2,280 copies were verified.
- All 2,400 peers were ready 12 and 15 s after their start. `baseline` needed 7 s.

## With fast commits

The office load, with the sites in 6 groups in the last two rows. journal/earlier-figures.md has the runs of 0a68cbd.

| Commit | Cores of a machine | Up to 1 MiB, p50 / p99 | 5faf64b | p99 during a removal | With all peers watching |
| --- | --- | --- | --- | --- | --- |
| `6a77c71`, an earlier run whose logs were lost | 2 | 111 / 255-309 | 159 / 315-337 | 1,059 | 359 / 1,763 |
| With the first changes of [lost-slots.md](lost-slots.md), one run | 2 | 103 / 275 | | 926 | |
| `0a68cbd` | 4 | 92 / 216-250 | 150 / 290-304 | 390 | 154 / 432 |

Nothing was changed for watchers or for the start of 10,000 peers, which never became ready at `6a77c71`. The last row has twice the cores, and its 10,000 peers
started in stages, so it does not show a gain of the code there.

In the second row, 55 of the 60 slowest saves overlapped no other write, unlike on 42 peers:

- Most were longer than 200 KB, and took 110 to 270 ms to save and up to 135 to read. Servers sent 5.4 GB over the tunnels in that run, preload included.
- About 1% of the small saves took 190 to 270 ms. Of 900 saves on the idle fleet, 3 fell back to a classic commit and took 241 to 335 ms. Two of those were on
  machines whose slowest sync took 48 and 11 ms, against about 3 elsewhere. The cause is not proven. A fourth fast vote that arrives during the classic
  Accept is ignored today, and using it is the next step.
- The slow saves around the removal began within 1.3 s. That interval was not traced.

On 4 cores, the first 10 s after the fleet's start had a p99 of 231 to 250 ms, and the third 10 s of 176 to 245.
