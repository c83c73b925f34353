# Gossip, laptop metadata and the readiness gate

A saved version must be visible on 2,400 peers within 150 ms, also while any 2 servers are down, and within 5 s after
lost pushes. A laptop may use 25 MB and 0.2% of a core when idle, whatever the number of files.

Figures marked *computed* are arithmetic for 120 servers at 30 sites and 60 ms round trips; those options were not built.
The others were measured on one 32-core machine with an emulated WAN. Unless a run is called quiet, other work kept that
machine's load average between 40 and 300, so wall times are upper bounds.

## Dissemination

| Option (computed) | Delay | Messages for a record | When a server fails |
| --- | --- | --- | --- |
| Epidemic push to 5 random servers | 3 to 5 hops, 90 to 150 ms | 600 | no delay; a few servers are missed |
| Plumtree | 3 or more hops | 119, and the lazy announcements | a repair timer and a round trip |
| One server at each site forwards | 30 ms | 29 WAN, 90 LAN | its site waits for anti-entropy |
| Three servers at each site forward | 30 ms | 87 WAN, 264 LAN | no delay |
| **Straight to every server** | 30 ms | 116 WAN, 3 LAN | no delay |

With 4 servers at a site, the fourth WAN copy replaces 261 LAN messages. Larger sites get three copies and forward them.
A laptop could use three relays at once, for 357 messages. It uses one, and another if no acknowledgement comes within
about 10 ms. From a slow site that hedge costs 1.5 WAN round trips, once in 6 s: the price of leaving the site once.

A pull epidemic from 3 acceptors to 120 servers needs more than 5 rounds, so acceptors announce a record whose proposer
has not.

| Measured, 4 KiB saves | Success to a waiting reader, p50 / p99 ms | Success to the last watcher |
| --- | --- | --- |
| `field`, 48 peers, all watching, 20 saves/s | 85 / 407 | 389 / 1,140 |
| `fibre`, 60 peers, all watching, 50 saves/s, 2 servers paused | 59 / 230 | 128 / 931 |
| `fibre`, 600 peers, all watching, 50 saves/s, 2 servers paused; quiet, 3 runs | 133 to 139 / 564 to 763 | 543 to 1,194 / 4,120 to 6,072 |

The `fibre` runs miss the goal of 150 ms, and both lacked CPU. In the one with 600 peers, they alone used 28 of the 32 cores: a
laptop that watches a directory with 13 versions a second takes 3.8% of a core. Its profile is flat. It receives each
change from 3 servers and may verify more than one copy. In virtual time, the scenario tests show 31 ms on every peer.
[fleet-growth.md](fleet-growth.md) has the later work on watchers.

## Laptops

| Option (computed) | Cost |
| --- | --- |
| Every head on every laptop | 7.6 GB at 10 million files, and 50 certificates a second |
| A subscription for each used directory | reading one file fetches up to 100,000 heads |
| A lasting subscription for each read file | a file with 5 saves/s that all have read: 34,000 pushes/s |
| A lookup for each read | a round trip for each path component, which hurts a roaming laptop |
| **A subscription that ends at the first change** | pushes never outnumber reads |

Pushes are replies to long polls, which gives acknowledgement, retransmission and flow control with no further code.

- **Wrong guess: a held poll is free.** An idle laptop took 0.43% of a core and woke 68 times a second. The transport
  probed each unanswered request about 13 times. Without probes after the acknowledgement, a laptop takes 0.07%, and a
  server 1.0% instead of 1.9%.
- **Shared lookups.** A recursive `put` of 3,000 files made 8,125 lookups, because each file asked for its new directory.
  Sharing a lookup in flight, and subscribing at the first reply instead of the last, leaves 3,369.

## Anti-entropy

A cursor into each server's change log costs less when idle, but an old disk makes cursors lie. Range fingerprints need
no trust in the past. With 64 children a range, one differing head among 20,000 costs 4 round trips and under 4 KB.

A server with an empty disk pulls from several sources at once. Simulated with 100,000 heads, one run each:

| Order of a pull | 1 pull, CPU | 6 pulls, MB (1 pull: 38) | 6 pulls, CPU |
| --- | --- | --- | --- |
| Sorted | 1.2 s | 227 | 3.6 s |
| Single logs shuffled (commit 22ec393) | 2.2 s | 61 | 3.5 s |
| The same, skipping ranges that became equal | 2.7 s | 45 | 4.4 s |
| **Runs of 64 shuffled, skipping** | 1.2 s | 47 | 2.3 s |

Shuffling single logs was a mistake: it loses the database's locality. On a real server the catch-up's CPU rose from
27 to 31 s to 40 to 46 s (3 runs each; the builds differed in other commits too). With runs of 64 it is 26 to 31 s,
against 29 to 30 s without the shuffle, so on loopback the shuffle gains no time. Verifying 4 signatures for each head
dominates. It also dominates a laptop's first listing of a large directory. Batch verification was not tried.

## The gate

A floor alone cannot stop a read from going backward, because an old disk brings an old floor. So the guarantee rests on
heads that only advance after a quorum sync, and a floor only permits a fallback, in the start that proved it. The cost:
a peer that has not read a file since it started does not fall back to an older, available version.

A laptop could send its uptime and reuse a server's earlier sync. A suspended clock on the server would make that
unsafe, so each new boot ID waits for a new round. Rounds are shared: 568 laptops were ready 10 s after starting together.

Most bugs came from inferring too much from a floor or a write; see [bugs/early-gossip.md](bugs/early-gossip.md).

### Versions after a transaction

A head hides the transaction that an earlier version of its file was part of. Only the last option was built.

| Option | Why not |
| --- | --- |
| Each version repeats the other parts of all earlier transactions | A file that is saved by rename grows by one temporary name for each save. |
| Fetch every version that a head skipped | A laptop's first read of any file would cost a WAN round trip. |
| A quorum sync of all shards after a gap | One unavailable shard would block unrelated files, and a laptop's servers lag by different amounts. |
| A link to the previous part, followed at the acceptors | An isolated site could not read a file that was ever saved by rename. |
| **The link, and servers keep the parts that they see replaced** | Chosen. A file without transactions costs nothing. |

The earlier parts must be known but need not pass, or else lost content in one file would block another for good. The link
is a third variant after the two of an `Option`, so stored records keep their bytes and signatures.

The cost is a peer's first read of a file with many saves by rename: 1.05 s for 3,000 on a laptop. A link therefore skips
a transaction that the next supersedes in every log, which covers a repeated file set and a fixed temporary name.

## Recursive put

10,000 files in 500 new directories on `fibre`, quiet, 3 runs each. A file first waits for its directory's commit, so the
estimate of two round trips for each file was too low.

| Concurrent files | `put` | `get` |
| --- | --- | --- |
| 128 | 25.2 to 25.5 s | 8.6 to 9.0 s |
| 512 | 13.4 to 14.9 s | 10.2 s |
