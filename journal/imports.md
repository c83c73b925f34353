# The cost of an import

**Problem.** With 12 peers, `put -r` saved 700 to 920 files of 4 KiB a second, at 10 to 14 ms of the fleet's CPU time for each. The goals are 10,000 a second,
1.5 ms, and 4 ms for a scattered save. **All three are missed.** [Performance](../docs/performance.md#many-small-files) has the current figures.

**Decision.** The writer's peer forms [batches](../docs/design/fast-commits.md#batches) from whatever saves it has in progress, so every client gets them and there is
one commit path. `BatchWindow` serves the writer's signature, the holder's sync and the acceptor's sync.

## Each change's gain

`benchmarks/imports.py BINARY --rows put`, single runs of development builds on a shared 32-core machine at load 50 to 160. CPU times vary by 10 to 30% there, and
changes in one row were measured only together.

| Version | CPU ms for a file | Of which servers |
| --- | --- | --- |
| Before | 13.8 to 14.8; 18.6 once | 9.6 to 10.3 |
| [Shared signatures](batch-signatures.md) | 16.1, with refusals for overload | |
| A small replica is staged in memory and written once; holders sync in batches; a point read is one SQLite statement, and none in a directory without rows; a fast answer does not repeat the record | 11.1 to 13.3 | 7.0 to 7.8 |
| No false overload; no lookup, search for a delta base or prefetch for a busy peer's small new file; later hedging of large broadcasts | 8.35 | 5.2 |
| 6 workers on a laptop, not 2 | 8.44, at 1,184 files a second against 761 | |

Lookups fell from 0.69 to 0.15 for a file, and the copies of a broadcast from 2.2 to 1.35. The workers add 1.5 MB to an idle laptop's 8.9 MB.
`put -r` has since recorded its saves in shared transactions of its local database, whose gain was not measurable at that load.

Before, reads of the database took 14% of the profile, and Ed25519 14%. Now it is flat. QUIC takes 8% and copies in memory 4 to 7%; on the writer's laptop, HTTP, path resolution
and receipts take 11 to 12% each. That laptop's 2.0 ms for a file fill 5 of its 6 workers at 2,500 files a second, so it is the likely limit.

## Wrong guesses

- **The import was taken for an overload.** Its 512 jobs moved into the queue while the window shrank, and a growing queue meant refusals, over 8,000 in one run. An overload
  now also needs a growing number of saves in progress.
- **The importer's other saves waited behind the import,** 13 s on a starved machine, because the window's queue was in order of arrival. It is now round-robin by directory. An import
  with one file in each directory still delays them.
- **10 to 16% of scattered saves on loopback sent a needless Accept.** The wait for the fourth vote was at most the round's duration, which is less than the jitter of
  scheduling there. It is now at least 10 ms.

## Not built

| Option | Reason |
| --- | --- |
| One HTTP request for many files of `put -r` | At most 12% of the laptop's time, for a second set of rules on retries and conflicts |
| A Bloom filter of the database's keys | A prototype showed no gain. The set of empty prefixes needs no rebuild at startup |
| Long-lived read transactions in SQLite | They block checkpoints |
| A new file's lookup at one server, without a subscription | Not tried. A scattered save makes 3 lookups and 3 polls, beside 5 FastAccepts, 6 requests to holders and 5 announcements |
