# Lease protocol

Each file needs one linear history and a lease that fences a paused writer, among 30 sites whose links fail routinely,
with servers that may come back from an old disk. Figures marked *simulated* are virtual time on `crates/simenv` with
60 ms round trips, printed by `cargo test -p meshdrive-lease -- --nocapture`. They count round trips, not CPU time.

## Which protocol

Only the chosen option was built. The others were ruled out by reasoning from their designs.

| Option | Round trips of a save | Why not |
| --- | --- | --- |
| A central lock service (Chubby, etcd) beside the data | 2 for the lock, plus the write | A central server, and the store must still check the token atomically with each write. |
| Diskless leases (Flease, PaxosLease) | 2, plus the write | Safety depends on bounds for clock skew or drift. A laptop's monotonic clock stops while it is suspended. |
| A Raft group for each shard | 2: to the leader, and its own | Less to write, but each failed leader or link stalls its shards for an election, and 256 idle groups exchange heartbeats. |
| A register for each file (CASPaxos) | 2 | Without a log a retry can apply twice, and there is no history. |
| **A Paxos log for each file, the lease epoch in the log** | 2, to the nearest 3 of 5 | Chosen. Simulated: 2 round trips with 0, 1 or 2 acceptors paused. |

The price is a protocol of our own, and competing proposers. The sections below are the problems that came up.

## Competing proposers

20 peers each append 10 times to one file. 200 commits of 2 round trips, one after another, take 24 s. Simulated, 6 seeds, wall clocks
up to 60 s wrong, 0 to 2 acceptors down:

| Option | Total | Most commits between two of one writer (first seed) |
| --- | --- | --- |
| Preempt at once, random exponential backoff up to 0.25 s | 62 to 78 s | 107 |
| The same, backoff up to 4 s | 41 to 53 s | 191 |
| Acceptors queue Prepares, lowest ballot first | 26.3 to 27.1 s | 21 |
| **The same, and promises carry the predecessor's signed vote** | 13.3 to 13.7 s | not recorded |

Backoff trades throughput against starvation: whoever has just won retries soonest. Both backoff variants needed an
unlimited timeout to finish. The queue costs one thing: a writer that pauses between its two phases blocks that file for
its turn, 660 ms at this latency, where preemption would have cost nothing.

With the plain queue, contention on popular files set the p99 of the whole benchmark: a waiter lost a round trip while the
votes went to its predecessor and the certificate came back. Now an acceptor promises to the waiter as soon as it has voted, and
the waiter assembles the certificate itself. That needs no new safety rule. The result passes the same verification as any
certificate, its ballot is below the waiter's, and its voters had the slot before it as their head. 18 real peers, emulated
`fibre` profile, 50 saves/s for 25 s on a loaded machine, the two builds alternating; p99 of saves up to 64 KiB, in ms:

| Seed | Saved, before | Saved, after | Save-to-read, before | Save-to-read, after |
| --- | --- | --- | --- | --- |
| 1 | 247 | 197 | 282 | 233 |
| 2 | 266 | 215 | 310 | 269 |
| 3 | 321 | 277 | 371 | 317 |

Later changes to the queue are in [direct-votes.md](direct-votes.md).

## Promises without a row for each file

A promise for each file is a disk sync in every Prepare, and 10 million rows that a catch-up must compare.

- *Drop a promise when its slot is decided.* Unsafe. An acceptor with an old head promises without knowing which slot the
  proposer will use.
- *Let the ballot of the head's certificate stand in for it.* The first guess, and also unsafe: one slot can have
  certificates at two ballots, reconciliation compares slots only, and a restored acceptor would keep the lower one.
- *One durable upper bound* (chosen). Raising a promise is always safe, so the disk holds one counter, written at most twice a
  second, and a catch-up transfers one number for each shard. That needs counters which are comparable between files, so
  they come from a hybrid logical clock. A peer that never saw a log then also picks a high enough ballot at once.

## Request IDs despite gaps

Heads arrive by gossip too, so an acceptor's history has gaps, and "not found here" proves nothing.

- *Fill the gaps before promising.* It puts a transfer of unbounded size on the save path.
- *Index every vote, and resolve unclear matches with another quorum read.* The first design. It proved unnecessary: the
  voters of slot `n + 1` all had slot `n` as their head, so decided records alone intersect every quorum.
- *Archive each head when it is replaced* (chosen), in the same atomic write, which also records any gap. A file with one
  version has no history rows. An observer that ran after the write would lose the gap in a crash between the two.

For the catch-up, fingerprints over the history would cost a write for each save and rescan whole ranges. The gap table
names the missing slots exactly, and is empty in normal operation.

The argument needs the votes for the head to precede the answers. Promises give that if the head's ballot is below the
proposer's. Answers from acceptors that a lease keeps from promising do not, so a refusal based on them requires that the
proposer knew the head beforehand or that all of them have it.

## State transfer in several steps

A shard does not fit in one message, and a source may be wiped between two steps and then report an empty history. So a
transfer reads votes, heads and history in the direction in which a record moves, and ends by confirming each source's
incarnation. The logic is written for one shard, and a 2 ms batching delay merges the shards' requests to each peer.
Simulated, with 256 shards:

| Operation | Time |
| --- | --- |
| Cold start of 5 servers, from the start of the last | 260 ms, 147 messages |
| Handover of all shards, both roster records included | 426 ms |
| Removal with writes in flight, 0 / 1 / 2 of 6 servers down | 0.52 / 1.06 / 1.39 s |

Each acceptor of a shard drives its cutover 450 ms after the one before. With 600 ms the worst case was 1.69 s.

## Overload

A fault run on a CPU-starved machine stopped saving altogether. The first guess was that the protocol's own fixed timeouts
multiplied the work: above a second of latency every commit resends, hedges and is completed by its acceptors. Those
timeouts now grow with the measured queueing delay of Accepts, but that alone gained nothing. The cause was admission: 12 peers
with 1,024 saves each queue a minute of work, so every save misses its 10 s deadline after most of it is done.

12 real peers on 2 cores of a loaded machine, mixed 4 KiB saves, one run each:

| Change | Offered | Saved before | Saved after |
| --- | --- | --- | --- |
| Adaptive timeouts, waking one waiter at a time | 300/s for 21 s | 1,242 | 1,200 |
| A window of saves for each peer, driven by queueing delay | 600/s for 16 s | 565 | 2,530 |

With both, at 400 saves/s, no save failed that began in or after the 10 s interval in which the other cores were given back.
