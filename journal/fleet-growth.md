# Watchers, laptop memory and 500 writes a second

[large-fleet.md](large-fleet.md) left three misses and a comparison that never finished. *Quiet* means an otherwise idle
32-core machine. The other runs shared one at a load average of about 200. Commands are in [fleet-size.md](fleet-size.md).

## Watchers

Every subscription watched the root, because any directory can be moved to its prefix.

| Option | Verdict |
| --- | --- |
| Resolve the path again every 2 s, as pins do | Not built. A pin lists again afterwards; a stream would have a silent gap. |
| End the stream when its directory moves | Not built. Every client would have to handle a new error. |
| **Anchor it, and widen it to the root at a move** | A server sends everything from the move until the laptop has acknowledged it, so no gap opens. The stream never narrows again. |

Besides that, two of a laptop's three servers now send watched changes in batches. Quiet, 600 peers all watching, commit
9f28cf2 with both changes switched off and on, 3 alternating runs. The two were not timed apart.

| | Off | On |
| --- | --- | --- |
| Success to the last watcher, p50 ms | 319, 267, 711 | 54, 51, 46 |
| The same, p99 ms | 514, 794, 1,209 | 152, 180, 96 |
| Laptop CPU, % of a core | 3.3 to 3.7, on a saturated machine | 2.1 |
| Load generator's timer delay, p99 ms | 28 to 52 | 18 to 24 |

So on one machine the peers were the limit, not the load generator. The old run on 120 machines did not record this.

**Wrong guess: verification and database writes make a watcher expensive.** In a profile of laptops that watched the whole
drive and also saved, verification was 10% and the database thread 2%; the rest was spread over wake-ups, QUIC and HTTP.
A watcher of the whole drive still took 5.2% of a core at 50 writes/s (quiet, 300 peers, two threads, c9d5aed).

## 500 writes a second

Quiet, 30 servers and 120 laptops, c9d5aed, one run each:

| Load | Save-to-read p50 | Failed saves | Server CPU |
| --- | --- | --- | --- |
| New files of 4 KiB | 0.78 s | 0 of 5,047 | 64% |
| New files up to 1 MiB | 8.2 s | 385 of 5,047 | 65% |
| Mixed, 4 KiB | 0.28 s | 94 of 3,698, all `outcome_unknown` | 58% |

All three used nearly the whole machine. The second points at the pushes. The third points at the hottest file: alone, at
the same 50 overwrites and appends a second, its saves took 7.6 s at p99.

The push budget was for each writer, so many writers never reached it. Servers now also count the pushes that reach them.
Quiet, 9f28cf2 with that budget off and on, new files up to 1 MiB, 3 alternating runs:

| | Off | On |
| --- | --- | --- |
| Save-to-read p50, s | 4.1, 1.6, 2.4 | 0.55, 2.2, 0.59 |
| p99, s | 11.4, 7.7, 8.8 | 4.2, 8.9, 3.8 |
| Failed saves | 11, 0, 2 | 0, 3, 0 |
| Server's payload sent, MB/s | 25, 34, 31 | 21, 20, 20 |

The latencies overlap; the host took CPU from the machine in the second and third runs. The traffic falls in every run.
The first version charged only forwarded pushes. Its test showed that a hot file's holders never receive one, and so never
stopped. Pushing only to the sites that read a directory was not built: in this load every site reads the popular ones.

## Laptop memory

Six laptops made 8 saves a second each for 9 s, and were measured 28 s later. Loaded machine, one run each, median RSS.
Repeats of one setting differed by up to 10 MB, so only the large steps count.

| Build | MB |
| --- | --- |
| glibc's allocator | 37 |
| mimalloc, a forced collection every 3 s, the chunk cache cleared every 5 s | 36 |
| The same with `opt-level = "s"` and one codegen unit | 31 |
| That without the forced collection | 53 |

- Most of an idle laptop is code: the kernel maps the pages around each fault, so nearly all of it is resident. Fat LTO cut
  the resident code from 17.5 to 15.2 MB, and `opt-level = "s"` to 10.8 MB at the same CPU for each save.
- **Wrong guess: purging large free ranges at once saves 13 MB.** Two runs showed that; a later pair showed 35.5 and 35.4 MB.
  It was not committed.
- Clearing the chunk cache showed no gain above the noise.
- Unmapping the program's pages would lower RSS without freeing memory, and was not done.

With 2,400 peers the largest laptops keep 38 MB after the load. Fleets of 240 to 600 peers did not reproduce that: their largest
had 27 to 31 MB, of which 18 MB were mapped files. **Wrong guess: open connections.** They had at most 11, and 3 or 4 a minute later.

The largest did all have 4 to 6 disk threads. `blocking` 1.7 documents that idle threads end, but ends them only above its limit of 500.
With Tokio's pool they end after 2 s. The largest of 90 laptops after saves of 12 MiB went from 28.9, 30.4 and 29.1 to 27.5, 28.5 and
27.2 MB, and the median stayed at 24 MB (shared machine; one concurrent pair of runs, then two alternating ones). In the overloaded fleet of 600 peers
it went from 30.8 to 25.7 MB, together with the changes of [overload.md](overload.md) (one run each). The 2,400 peers were not run again.

```sh
MESHDRIVE_THREADS=1 meshdrive-testbed bench --profile fibre --laptops 90 --files 5 --size 12MiB --rate 2 --warmup 1s --duration 15s --idle 12s
```

## The comparison that never finished

Creating 10,000 files runs at about 250 saves a second, and each save costs each of 120 servers over 1 ms. By that
arithmetic the setup alone needs more than the machine's 32 cores. With 500 files, 2,400 peers run on it.

Starting is a second problem. 120 servers started together on 12 shared cores were not ready after 120 s. Each shard resent
its queries on its own timer, stalled links copied them through relays, and links were dialled again. Batches now back off
while an acceptor does not answer. That cut one server's requests in the first 21 s from 9,500 to 4,900 (one run each), but the
fleet was still not ready after 25 s. On 32 cores all 2,400 peers were provisioned and ready in 37 s.
[overload.md](overload.md) has the causes and the fix.
