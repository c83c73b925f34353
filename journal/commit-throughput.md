# Throughput of small saves

The goal is 5,000 saves of 4 KiB a second with 12 peers on loopback. The 6 servers, the 6 laptops and the load generator
share one 32-vCPU machine, so the limit is total CPU time. A save cost about 10 ms, and the drive saturated at 2,500 to
3,000 a second. journal/earlier-figures.md has a later figure.

```sh
meshdrive-testbed bench --workload creates --size 4KiB --read-percent 1 --files 100 --warmup 1s --rate RATE --duration TIME
```

## Roofline

32 vCPUs allow 6.4 ms a save. About a fifth of them stays idle even in overload, cause not found, so the budget is about 5.2 ms.

| Work that the protocol requires for one save | Count | Each | Total |
| --- | --- | --- | --- |
| Verifying signatures: 3 receipts and the writer's at each voter, and the certificate at 6 servers | about 30 | 36 µs | 1.1 ms |
| Making signatures | 7 | 11 µs | 0.1 ms |
| Messages and replies | about 35 | 11 µs for both ends | 0.4 ms |
| Rows, over all servers | about 70 | 3 µs, estimated | 0.2 ms |

That is 1.8 ms, with warm caches and a whole core for each thread. Twelve processes that share one 32 MiB L3 cache run
the same code far slower: a verification took about 45 µs in the profile.

## Profile

| Share of CPU time, by symbol | At 10 ms a save | After the first three changes below |
| --- | --- | --- |
| Allocator | 15% | 10% |
| Kernel | 15% | 18% |
| Signatures | 11% | 23% |
| The database's threads | 10% | 4% |
| QUIC | 8% | 4% |

## Each change alone

CPU seconds of all processes, on 12 cores of a machine at a load average of 150 to 400. They are single runs, and one build
varied by up to 8%, so **only the first three gains are well outside the noise**. A saturated run fills its cores whatever
the build, so median latency is the more sensitive figure.

| Change | Saves a second | CPU seconds | Median save, ms | Kept |
| --- | --- | --- | --- | --- |
| Syncs from a redo log (journal/storage.md) | 1,000 | 101 to 89 | 1,282 to 718 | yes |
| mimalloc without huge pages | 1,000 | 89 to 79 | 718 to 108 | yes |
| Batches of messages to a busy destination | 1,500 | 100 to 83, 90 | 1,106 to 186, 394 | yes |
| A server also batches its notifications | 1,900 | 86 to 81, 82 | 406 to 204, 189 | yes |
| No lookup of a new file's head on a busy laptop | 1,900 | 84 to 81, 82 | 288 to 204, 189 | yes |
| A precomputed table for each frequent signer | 1,700 | 108, 109 to 104, 104 | 997, 940 to 952, 700 | no: runs of one build differ by 8%, and it is a second verifier. 3667f56 has the code |
| Encoding into a buffer of the exact size | 1,000 | 79 to 79 | | yes: caches count lengths, not capacities |
| Fewer row cache updates, a remembered directory link | | not measured alone | | yes |
| Batches that wait 3 times as long | 1,500 | 83 to 82 | 186 to 189 | no |
| At most 1,000 syncs a second | 1,900 | 80 to 81, 82 | 248 to 204, 189 | no |
| 2 worker threads on a server | 1,500 | 83 to 75 | 186 to 166 | no: a server needs 3 cores at 5,000 a second |
| Huge pages (`MIMALLOC_ALLOW_THP=1`) | 1,900 | 107, 105 to 106, 95 | | no: 35 to 50 MB more on each peer |

On an otherwise idle machine, an earlier round found +1.5% without the cache of valid signatures, and +6% when a busy peer
asks all 5 acceptors for votes. 6 or 8 worker threads instead of 4 cost 2 to 4% and raised no rate.

**A wrong guess.** mimalloc was first rejected because a server's peak memory rose from 143 to 205 MB. Huge pages caused
that. Without them an idle laptop needs 1 MB more than with glibc, and a busy one 10 MB less.

## Batching

| Design | Verdict |
| --- | --- |
| One call with many requests, and one reply | Not built: a Prepare that waits for its turn would hold back other files' replies. |
| Batch above a message rate | Not built: a client that saves one file after another on a LAN reaches any useful rate, and would wait at each step. |
| Batch while 8 control calls to the destination are in progress; replies return in batches of their own | Chosen |

The cost is a delay of 125 µs for each call in progress, at most 10 ms, in each direction. 256 concurrent calls with an
empty handler now complete 24,000 times a second instead of 181,000.

## Ed25519

| Verification | µs each |
| --- | --- |
| aws-lc-rs; ed25519-dalek | 36; 37 |
| dalek's `verify_batch` of 4; of 64 | 21; 18 |
| dalek's variable-time precomputation | 34 |
| dalek's base point table for the key, 30 KiB (chosen) | 26 |
| A radix-256 table of our own, 650 KiB a key | 18, but 34 on a busy machine |

A batch equation may accept a signature that single verification refuses, so peers could disagree about a certificate. The
table uses the single equation. One signature for many votes, over a hash tree, was not built: it would remove most of the
remaining fifth, but changes the stored certificate and lengthens each record.

## Release profile

The CPU ratios of the last three rows are from builds that ran at the same time on the same cores, which cancels the noise.
Their source also had the lookup change above, so they flatter those rows by up to 4%.

| Profile | CPU for a save | Idle laptop after load | Verdict |
| --- | --- | --- | --- |
| Level 3, 16 codegen units | reference | 35 MB | |
| Level 3, one unit, thin LTO | -5% | | no: too large for a laptop |
| Level 3, one unit, fat LTO | | 2 MB less | no: 15 minutes to build on the loaded machine |
| Level "s", one unit, thin LTO; level 3 for cryptography, SQLite, QUIC, Tokio, `core` and `store` | +3% | 31 MB | |
| The same with `net`, `heads`, `lease` and `swarm` at level 3 | -3% | 28 to 31 MB | chosen |
| The same with the rest of the save path at level 3 | -3% | 34 MB | no |

## Result

**The goal is missed.** An otherwise idle VM with the state on its disk, b4444d6 and 13b00ae alternately. In the last round
the host withheld about 7% of the CPU time.

| Build | Offered rate, for | Refused | Save p50 / p99, ms | CPU for a save, ms |
| --- | --- | --- | --- | --- |
| Before | 4,000, 5 s | 0 | 3,166 / 4,940; 2,495 / 5,181; 2,726 / 5,318 | 9.6 to 10.2 |
| After | 4,000, 20 s | 0; 0; 0.3% | 78 / 297; 65 / 224; 645 / 3,488 | 6.3 |
| After | 4,500, 20 s | 0 | 181 / 1,964 | 6.0 |
| After | 5,000, 20 s | 1.3% | 891 / refused | 5.9 |
| After, with huge pages, in the last round | 5,000, 20 s | 7.7% | 1,845 / refused | 6.0 |

One run of 10 s at level 3 with thin LTO and huge pages completed every save at 5,000 a second, with 5.3 ms each and a p99
of 2.2 s. Both settings cost a laptop too much memory. One signature for many votes is the largest step left.

## Overload

Above the drive's rate, saves filled all 4,096 request slots of a laptop, which then refused reads too. The checker reported
that as versions that were not visible in time. File writes now get at most half of the slots.
