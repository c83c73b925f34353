# Throughput of small saves

The goal is 5,000 saves of 4 KiB a second with 12 peers on loopback. **It is missed: the drive saturates at about 2,500 to
3,000.** The 12 peers and the load generator share one machine, so the limit is total CPU time: a save costs about 10 ms, and
the goal allows 6.4 ms.

```sh
meshdrive-testbed bench --workload creates --size 4KiB --read-percent 1 --files 100 --warmup 1s --rate RATE --duration TIME
```

An otherwise idle 32-vCPU AMD EPYC VM, 6 servers and 6 laptops, three alternating runs of each build. CPU time is user plus
system time of all processes. The runs last seconds, so they show no sustained rate. On a loaded machine the same comparison
was useless: one build's CPU time ranged from 63 to 106 s, because queueing batches the work.

## Profile

| Share of all CPU time | Before | After |
| --- | --- | --- |
| Signature verification | 20% | 14% |
| of which acceptors checking a proposal | 10% | 5% |
| QUIC connections | 11% | 12% |
| SQLite's writer thread | 10% | 11% |

The two profiles are from a loaded machine, at 500 and 800 saves/s. The allocator takes about 12% across all of these, and
no other function stands out.

## Each change alone

The first series is 17,505 saves at 2,500/s, and the second 26,889 saves at 3,000/s on a later commit.

| Build | CPU seconds | Median against the reference | Kept |
| --- | --- | --- | --- |
| Reference, with both of the next two changes | 175, 179, 181 | | |
| Without the cache of valid signatures | 179, 181, 183 | +1.5%; user time alone +3.4% | the cache |
| A busy peer asks all 5 acceptors for votes | 181, 189, 192 | +6% | asking only the promisers |
| 8 worker threads on a server instead of 4 | 184, 186, 189 | +4% | no |
| Reference of the second series | 275, 276, 282 | | |
| Thin LTO, one codegen unit | 261, 264, 267 | -4% | no: every release build takes longer |
| mimalloc as the global allocator | 234, 234, 235 | -15% | no: a server's peak memory rose from 143 to 205 MB |

The signature cache was expected to save 5% and is barely outside the noise. Preloading mimalloc as a shared library gained
only 3%, and was a poor predictor of linking it.

Not tried: one message for the Prepares or Accepts of many files, and one vote signature for many records. Both need a
change of the wire format, and they are where most of the remaining cost of the protocol is.
