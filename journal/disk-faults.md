# Damaged, full and slow disks

One flipped bit in an index page hid rows, and a row that is not found has no checksum to fail. A server then answered 404 for
saved files, and could have lost a vote. A server with a bad row restarted for ever. Full servers could not delete, and one with
2 s syncs delayed every large save. The rules that replaced this are in docs/storage.md. All figures are from development builds
on a shared 32-core machine at a load average of 40 to 110.

## Verifying a read that finds nothing

| Option | Evidence | Verdict |
| --- | --- | --- |
| Page checksums in a VFS shim | By reasoning. SQLite computes a log frame's checksum before the VFS sees the page, so the shim can add its own only at a checkpoint. Any other program that opens and closes the database, such as `sqlite3` or an older release, would checkpoint pages without them. It also needs unsafe code and a `VACUUM` of every database. | No |
| redb or fjall | Earlier microbenchmarks: redb reopens in 3.7 s after a kill, and fjall peaks at 434 MiB during a load. Every row would be migrated. | No |
| Each row names its successor | It proves an absence with one index, but rewrites every row in the upgrade, and does not notice an outdated row. | Not built |
| A second index of keys and checksums | The upgrade is one `CREATE INDEX`, and the file stays a plain SQLite database. Two sets of pages must agree, so it also covers the log and the shared memory file. | Chosen |

Three alternating runs of the `measure` example, with 200,000 rows of 900 bytes:

| | Format 2 | Format 3 |
| --- | --- | --- |
| Size, MB | 214 | 225 |
| Load, s | 2.7, 2.5, 2.8 | 2.7, 3.2, 3.5 |
| Random read, p50 in µs | 11.8, 12.4, 12.8 | 20.4, 16.9, 17.2 |
| Synced writes a second, 256 clients | 48,693, 52,575, 54,815 | 60,306, 59,795, 50,261 |

Two holes remained. A deletion through a damaged index can remove another row from both indexes, so it is preceded by a verified
read. And both logs end silently at a damaged frame. That looked like a harmless old disk, but a log that is cut short after its
checkpoint puts old pages among new ones. The watermark file closes that hole without another sync.

Of 5,000 single flips in the files of a crashed database, 1,894 were reported and the others changed no answer.

## Salvage

Keeping all intact rows was rejected: votes, heads and floors are right only as a whole, and no rule of the protocol covers a
disk that is old in parts. An empty disk is covered, so the salvage keeps only rows that are valid alone.

SQL cannot read past a damaged header, root page or log frame, so the salvage parses leaf pages itself. With that, framing in
the packs would help only if all of the database were lost, and then no hold would say whose objects they are. It was not built.

**A mistake.** The first salvage lost all rows of the log. The failed attempt to open the database had closed its connection,
and SQLite deletes the log at the last close. A test that destroys both headers found it.

## Full disks

The reserve alone did not pass the test that fills four servers of 96 MiB, deletes everything and retries a save ten times a second.

| Change | Time of the test |
| --- | --- |
| The reserve | No save within 60 s. The chunks of refused uploads stayed protected for 2 to 4 minutes, and filled what the deletions freed. |
| Those become evictable after 5 s on a full disk | 70 s. Compacting a pack of 16 MiB used up a reserve of 19 MiB. |
| A pack is at most an eighth of the reserve | 13 s |

A refused save still leaves its receipts on the servers that had room, until they expire as unused.

## Slow disks

A server's reply to a ping says whether its disk is impaired, and writers then rank it last. With 2 s syncs on one of six servers, the
median save of 3 MiB took 66 ms, and 6,110 ms when streamed uploads ignored the reply.

Row reads and small writes ran on the workers that also run QUIC. The runs below had 6 servers, 3 laptops and 100 saves of 10 KB a second,
each beside a run without the change. They show a server's median CPU in percent of a core.

| Option | Without | With | Verdict |
| --- | --- | --- | --- |
| quinn's drivers on a runtime of their own | 23.6, 33.1, 27.1 | 28.2, 38.7, 31.3 | No: a sixth more for each save |
| A standby thread polls the drivers while the workers are blocked (commit ee7baef) | 24.3, 26.2, 22.3 | 25.6, 26.7, 23.8 | No, see below |
| After one slow call, disk calls first hand their worker's tasks to another thread | | Not measured; it adds two clock reads to a call | Chosen |

**A wrong guess.** The aim was that QUIC never stalls. The standby thread achieved that, and four failover tests failed: a hub with
blocked workers acknowledged requests and relayed none, so nobody routed around it. Separate threads would do the same. A peer that cannot
work should look stalled, and the fix is to keep it working. The first slow call still held its worker. Two things made that a stall of the whole peer:

| Cause | Fix | Cost |
| --- | --- | --- |
| During that call nothing is known to be slow, so every other worker entered a disk call too | The call that would take the last worker hands over | A handover where all workers read at the same instant |
| Tokio wakes no other worker for a single task, so nobody polled the sockets | A watchdog spawns an empty task when no call has begun for 20 ms and one is in progress | 50 wake-ups a second while there are disk calls, and none otherwise |

Unlike the standby thread, the woken worker also runs handlers, so the peer relays what it acknowledges.

That left the tasks that wait for a lock whose holder is reading the disk. With every `pread` and `pwrite` of one of 6 servers delayed by 500 ms, and 13 saves a
second, a debugger showed 11 threads in locks of repair, the holds, the acceptor and gossip. Those locks are now a `DiskMutex`, whose
waits count as disk calls after 1 ms. An immediate handover would have cost ordinary contention a thread.

The median time of an HTTP request to that server fell only from 4.5 to 2.1 s (single runs). Its disk then serves 24 reads a second, far fewer than arrive, so
within seconds all 256 threads were waiting, each after a handover. The others reported the server as unreachable, and the laptop's 200 saves
succeeded with a median of 20 ms.

Nothing bounded the tasks that enter such calls. Now each poll of a handler, an HTTP request or a service's task needs one of half as many permits as there are threads, and requests are refused
while a task has waited 2 s for one. Pings are refused too, so that a server which cannot work still looks stalled. These are single runs of 30 s with the same delays, at 20 saves a second.

| Build | Threads of the slow server | p99 of the laptop's saves | Its 30 `status` calls |
| --- | --- | --- | --- |
| Before | 266 | 207 ms | 29 unanswered after 10 s |
| 128 permits, 256 threads | 141 | 29 ms | 9 unanswered, 15 refused |
| 32 permits, 64 threads, and the rule below | 42 | 62 ms | 4 unanswered, 25 refused |

A request that was admitted still waits for the disk. The database has only 12 readers, so more permits gain nothing.

A shortage of CPUs also filled the pool, until a machine with 96 peers could start no thread: a preempted call looked like a slow disk, and each handover added a thread. With 8 peers and 12 busy
loops on 2 cores, the busiest server had 191 and 266 threads in two runs, and **267 with the 128 permits alone**. Now a call is not slow if its thread has waited half as long for a CPU. With that and the
smaller pool, the busiest had 75, and 3,005 saves succeeded in 25 s against 2,573. The two changes were not measured apart, and the pool still fills.
