# Storage

A save needs a durable receipt within one round trip, also while the same server takes in a 2 GB upload. A peer must be
small enough that 2,400 fit on one machine. Only the chosen designs were built: the others were rejected from earlier
microbenchmarks or by reasoning, as each row says. Current figures are in docs/storage.md.

## Database

| Option | Evidence | Verdict |
| --- | --- | --- |
| Commit in the caller | A sync takes 0.4 ms or more, and would block a protocol task. | No |
| Overlay and one writer thread | On a loaded machine with 100,000 rows: 1,265 syncs/s for 1 caller, 13,447/s for 256. | Chosen |
| `synchronous = FULL` | Every head that a laptop merely caches would cost a sync. | No: `NORMAL`, and the writer syncs the log itself when someone waits |
| `WITHOUT ROWID` | Reasoned, not measured: a certified record of about 1 KB is at SQLite's limit for an index cell, and would take an overflow page. | No |
| A redo log in front of SQLite | It costs a second format and its recovery, and was first rejected because a quorum hides one slow acceptor. That missed the CPU time: each commit wrote a page for each index entry and emptied the readers' page caches. It saves 11% of a save (journal/commit-throughput.md). | Chosen later |

A failed `fdatasync` stops the peer. The kernel may drop the dirty pages, so a second sync can succeed without the data.

## Chunks

| Option | Evidence | Verdict |
| --- | --- | --- |
| One file an object | 473 to 830 objects/s at 8 KiB, against 31,900 to 45,400 for packs with a shared sync. | No |
| One sequence of packs | A small receipt's sync would write all unsynced cache and bulk data of its pack. | No |
| Small objects in SQLite | One sync instead of two, but content would share the acceptors' writer thread. | Not built |
| Separate packs for cache, small receipts and bulk | Loaded machine: a 4 KiB receipt took 1.6 ms alone and 6.0 ms beside 645 MiB/s of cache writes (p50). Small objects are written twice. | Chosen |
| Hole punching instead of compaction | It frees only whole blocks, and differs between platforms. | No |

**A wrong design.** A semaphore bounded the I/O threads, with the permit held in the caller's future. A download whose
client stops reading is not polled, so two of them kept all 6 permits and froze the peer. Moving the permit into the
thread is not enough, because a fair semaphore also hands permits to waiters that nobody polls. Threads now take jobs from
a queue.

## Content trees

Pages have up to 64 children, so an append rewrites under 5 KB a level. Full pages split evenly and sparse ones never
merge, which needs no reads of siblings: after 50,000 appends and 50,000 patches the height is 3. A patch encrypts the
rest of a partly overwritten chunk again. Referring to a slice of the old chunk would send less, but would keep
overwritten bytes in the new version, and one live byte could cost a reader 1 MiB.

## Published figures

These were in `docs/design/storage.md` until 5aff9559, and were not measured again.

    cargo run --release -p meshdrive-store --example measure -- ROW_COUNT

One run of format 2, with 1,000,000 rows of 900 bytes (1,074 MB, loaded in 16 s, opened in 8 ms), in closed loops. The machine was a
32-core AMD EPYC VM at a load average of about 70, with a warm page cache and ext4 without a journal, which makes syncs
cheaper than usual. Format 3's second index adds about
5 µs to a read and 5% to that size ([journal](disk-faults.md)). [fleet-size.md](fleet-size.md#published-figures) has figures for 10 million files.

| Operation | Clients | Rate a second | p50 | p99 |
| --- | ---: | ---: | ---: | ---: |
| Read a random row | 1 | 57,484 | 17 µs | 56 µs |
| Write and sync a random row | 1 | 1,002 | 0.3 ms | 6.2 ms |
| The same | 256 | 54,729 | 2.3 ms | 20 ms |
| Store and retain 4 KiB | 1 | 449 | 1.0 ms | 15 ms |
| The same | 256 | 19,603 | 12 ms | 34 ms |
| The same, beside 1,900 MiB/s of cache writes | 1 | 434 | 2.0 ms | 7.2 ms |
| Store and retain 1 MiB | 1 | 287 | 3.2 ms | 8.0 ms |
