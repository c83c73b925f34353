# Fetching many small files

## Problem

`get -r` and a first `sync` fetched about 1,000 files of 4 KiB a second with 12 peers; the goal is 10,000. A backup of 52,000 unchanged files took 108 s at fd01d72; the goal is 3 s.
The profile was flat. Each file cost two HTTP requests, a lookup of its head at each of the laptop's servers, a fetch from a gateway, two `fsync` calls and eight SQLite commits.

## Measurements

All figures in this section are single runs of the development profile, on ext4, with 6 servers and 4 laptops on loopback, for 10,000 files in directories of 100. The host's 32 cores had a
load of 40 to 100, so only CPU seconds are compared. The laptop had no head and no content before a run.

| State | Command | Laptop | Servers |
| --- | --- | --- | --- |
| dbd171ac | 18.8 | 37.2 | 25.9, with background work of the import |
| Bulk reads, shared syncs and shared transactions | 4.7 with empty databases; 6.5 to 7.4 with 10,000 to 30,000 earlier files | 23.2 to 28.9, under the profiler | 13.1 |
| Also no lookup of listed heads, and keys with locality | 3.8 | 10.8 | 3.3 |
| A first `sync` in that state | 8.6 | 10.4 | 3.5 |
| Unchanged backup: dbd171ac; last state | 1.0; 0.5 | 3.2; 2.1 | 3.1; 0.3 |

The third row has two changes, but they are in different processes: the lookups in the laptop and the servers, and the keys in the command. Its fleet was new, and the second row's had been restarted, which inflates that row.

Release builds then alternated 3 times on a quiet 32-core machine, with `benchmarks/tree-fetches.sh` and 10,000 files. Times are in seconds.

| | fd01d72 | 5d165ad | Goal |
| --- | --- | --- | --- |
| First `get -r` | 10.5, 10.0, 10.7 | 2.9, 3.3, 3.0 | 1 |
| First `sync` | 8.7, 8.2, 8.4 | 3.5, 4.1, 3.4 | 1 |
| First `ls -r` | 0.9, 0.8, 1.2 | 0.5, 0.5, 0.5 | |
| `get -r` of unchanged files | 1.5, 1.3, 1.5 | 0.7, 0.7, 0.8 | 0.6, in proportion |

## Decisions

| Option | Result |
| --- | --- |
| A bulk read that retries and reports each file's error | Not built. One lost file would hold its batch for the timeout, and purges, pins and moved directories would need their rules twice. |
| One attempt, with an ordinary read for whatever it omits | Chosen. Errors and their wording have one source. |
| A new message that names many files' holders | Not needed. Files with one directory, gateway and first holder are fetched as objects of the first, by the existing request, with its hedging and its one copy for each site. |
| A separate fast path in `get` for new files | Not built. A coalescer keeps the code for one file, and a lone file is a batch of one. `sync` uses the same fetcher. |
| `sync_file_range` on each file and one `fsync`, as git does | Not built. No file system promises that it is durable. |
| `syncfs` | Chosen for batches of 16 or more files, on five local file systems and Linux 5.8 or later. It also waits for other programs' writes, which is why small batches do not use it. |
| One open SQLite transaction across awaits | Not built. With two databases, two commands could each hold one and wait for the other. Each step of a batch has its own transaction. |

**Wrong guess:** that the HTTP requests were the laptop's main cost. After bulk reads it still took 2.3 ms a file. Selecting a version by number resolved its path twice and looked up its head at every connected
server, although the listing had just shown that version. The read watermark already stores the entry, and the etag proves that it is the right one.

**Keys.** The local databases were keyed by hashes of whole paths, so a transaction of 256 files dirtied a page for nearly each of its 7 rows a file. Writing the log was the top of the command's profile, and grew with the database.
A key now begins with a hash of the directory. Hashes cannot be converted, so the old tables remain and are read on a miss.

**Unchanged backups.** `get -r` listed the tree twice, so that no file set is torn between two directories. If every local file is the very one that was fetched as the listed version, nothing is fetched and nothing can be torn,
so the second listing is skipped. That test needs one `stat` and two rows. The 108 s did not reproduce at dbd171ac, where 10,000 files took 3.2 s.

## What remains

The laptop's profile in the last state, by inclusive share: signatures of the heads 23%, point reads of its database 28%, the two listings 19%, the bulk read itself 15%. That build had neither Merkle signatures nor the cache of empty key ranges.
The command's: installation 37%, of which SQLite is 24%, and writing the temporary files 16%. In `sync`, the engine's thread takes a third, and half of that is planning.

- The first listing, the second and the fetch run one after another.
- A page could say that none of its logs was ever in a transaction, which would make the second listing needless. Nearly every real tree has a rename, so that would help only benchmarks.
- 512 jobs bound the files in flight. At 60 ms and about as long for the local steps, that is about 4,000 files a second, by calculation.
- A `sync` job still has its own blocking calls and its own commit of intents.
