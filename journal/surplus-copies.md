# Three copies, in proportion to capacity

**Problem.** On real fleets, files of up to 4 MiB kept 5.3 to 5.5 copies. With sites of 6, 2, 1 and 1 servers, the fullest server had 2.7 times the mean, and a new one
got nothing. A lost server's data all went to its neighbor, and the repair of a site moved twice its bytes, for no known reason.

## Releasing a copy that others count

A receipt or a confirmation counts until its server restarts. Records, retention states, archive groups, baselines and readers' caches all hold such statements. After a release they are false, and a
keeper that counts two released copies would watch the other two keepers fail without a repair.

| Option | Verdict |
| --- | --- |
| Decide the new holders in the file's log | Not built. It is one more commit for each save, gossiped to every server, competes with writers, and has no place for superseded versions. |
| Tell the other holders to forget the copy | Not enough. A keeper with an old disk derives its holders from the record again. It is kept, only so that all plan the same repair. |
| A fixed order of holders, in which only the lower ones release | The order changes with capacities and members, and a move needs any holder to release. |
| **The releasing server goes on monitoring the keepers** | Chosen. A statement then means "I have it, or I repair and report a deficit of the others", as it already did for a holder with a damaged object. No reader of statements changes. |

It costs a replica reference, a retention state and a marker for each released share. So a version has as many rows as before, and only the content shrinks.

**Concurrent releases.** A server marks its share before it asks, and any statement that it gives removes the mark. Take the completed release that began last. Each of its keepers confirmed after that
mark, so a release of the keeper had to begin later still, and there is none. The same server's monitoring reference counts only real copies: it forgets all earlier statements, and takes none from a record.
If it fails, the others stop counting it, and the argument moves to the release before.

**Drains.** A drain counts confirmations from a pass that began after it. If that pass asks first, the mark is gone or set later, and the draining server then refuses to be a keeper.

**Receipts in flight.** A move or a restore can still use a receipt for the same tree. Waiting for those slots would keep the surplus of every temporary file, whose log never advances. Instead the keepers draw
new nonces, which reopens their receipt horizons.

## Which copies stay

| Finding | Change |
| --- | --- |
| A spare that no record names is unknown to the other holders. If it ranked high, nobody saw a surplus. | Named holders come first. Whoever still sees a surplus tries again later, in any order. |
| A spare at a third site never left, because the rule kept 3 sites. | That preference applies only among the 5 voters. |
| After a save by rename, the two names had different keepers, so the bytes stayed on 5 servers. | The source of a move releases only what the destination has released. |
| Two holders moved one file at once, and one release was cancelled. The keepers had forgotten that holder: at least 40 of 150 trees kept a fourth copy. | Except among voters, the keepers ask the sender again later. |

### The source of a move

The test of saves by rename found 4 copies after 8 delays, once another change had shifted its schedule. The source had no keepers of its own, so each holder took the fallback, which asks all other holders.
That request cancels a concurrent release, and restarts the wait of the other surplus holder. The first guess, that a source was dropped from the queue, was wrong: a trace showed two releases in one tick.

| Rule | Delays until 3 copies, in 60 simulated runs |
| --- | --- |
| The fallback | 6 to 11, and over 8 in 4 runs |
| The source asks the keepers that this server knows from its release of the destination | 2 |
| **The same, and that release queues the source again** | 3. Chosen: by reading, a source that is due before its destination would otherwise take the fallback. |

## Balance

A weighted hash alone cannot balance: one copy is at the writer's site, small files are on their acceptors, and a copy that follows a hash moves with every rename. So the hash is weighted, and servers correct the rest by their
retained bytes. Each source takes its proportional part of each deficit, so no coordinator is needed. A move must bring both servers nearer to their parts, so none is undone.

Capacities come from the usage reports, and are recorded only if their ratios are off. A record from each server at its start would have added 120 to every drive, also of equal disks.

## Why repair moved twice its bytes

The first guess was that holders plan differently and choose two targets. Counters showed otherwise: the sources had queued 1,310 MB for 521 MB received. A target ran up to 128 copies at once, each with its own window and
mostly with the hedge delay of a small save. On a full link most requests were therefore repeated at another holder. All copies of a server now share one window, which follows the delay of its requests. The planner also no longer avoids a target that answers pings late; that
was not measured by itself.

## Figures

One to three runs of optimized debug builds, with real processes in network namespaces on one 32-core machine at a load of 30 to 200. The times are therefore upper bounds. `repair_delay` was 8 or 20 s.

| Run | Before | After |
| --- | --- | --- |
| Sites of 6, 2, 1 and 1 servers, 400 MB, 45 s after one more has joined: fullest over the mean | 2.7 | 1.05 to 1.06 |
| The new server over the mean | 0 | 1.03 to 1.04 |
| 4 disks of 600 MB and 4 of 1,200 MB, 300 files of 1 MB, after a minute: fullest over the mean, by share of its disk | Not run | 1.02 |
| 12 servers at 6 sites, 720 MB in files of 20 MB and 200 MB in files of 500 KB: copies | 3.51 | 3.00 to 3.05 |

| Loss of one of those sites, with downlinks of 100 Mbit/s | Lost | Added | On the WAN | Until `status` is clean |
| --- | --- | --- | --- | --- |
| Before, when surplus copies covered a part | 419 MB | 260 MB | 300 MB | 14 s |
| Spread, without the window | 469 MB | 466 MB | 677 MB | 21 s |
| The same again | 446 MB | 526 MB | 751 MB | 22 s |
| With the window | 442 MB | 490 MB | 504 MB | 22 s |

The last two include 24 to 34 MB of rebalancing. The times count from 8 s after the failure, of which the next 5 s pass in its detection; the floor is 7 s. So the bytes are near their goal of 1.1, and the time, at 2.4 times its floor
on that machine, misses the goal of 1.3.

## Evidence and gaps

The schedules of `--only-placements` count the synced copies of every version 5 times a second. Four mutations are detected: a release that ignores the mark (23rd schedule), trusts old statements (first),
ignores the sites (third), or is not monitored (a scenario).

- The first check of the sites ignored holders of only some stripes, and failed once in about 630 schedules for a tree whose third copy was split. It now counts each stripe, and has passed 837 schedules. The failed one could not be replayed with it.
- No schedule has detected a keeper that answers while it drains, or that takes over no receipts. Those two rules rest on the argument above.
- The schedules have no streamed file and no expiry. The ordinary schedules with a repair delay of 1 s have both.
- The first append to a moved striped file copies the share back, because the writer follows the record.
