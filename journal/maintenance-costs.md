# Restarts and sweeps that do not read the whole store

## Problem

Model-run measurements of fd01d72, each a single run on a shared machine:

| Event | Cost | Extrapolated to 10 million files |
| --- | --- | --- |
| Any 3 restarts | 1.3 to 2.1 KB of WAN traffic for each file, and 480 B at an unused LTE site | 95 GB |
| One clean restart | 3.8 reads for each chunk; `under_replicated` for over 2 minutes at 540,000 chunks | 5 to 17 CPU minutes |
| Collecting one file | 393 reads at 3,000 chunks, and 55,000 at 45,000 | Millions an hour |

## Restarts

Every statement of a holder ended with its boot, because the next boot may have a snapshot of the disk.

| Option | Verdict |
| --- | --- |
| Trust a restart that shows the last checkpoint | Rejected. It was the rule once: every snapshot after that checkpoint shows it too (`bugs/status-clean-after-restore.md`). |
| Trust unchanged inode change times | Rejected by reasoning. A snapshot of a volume or a VM keeps them. |
| A final checkpoint at a clean stop | Chosen. No snapshot from within the boot has it. A backup of the stopped server has it, and is then right about that boot, and lacks the later ones. |
| Archive every settled replica reference, and delete the baseline | Not built. It would also make a crash and the hourly pass cheap, for one more row of about 300 B for each replica. |

The baseline is stored at the stop, and deleted at the start. A crash costs what it did before, except that the search for lost files skips files with a
valid holder, and asks recorded holders first. All 5 acceptors still search: with one, the report would end whenever that one is absent or restored.

With the final checkpoint alone, a restart still took 0.25 reads for each chunk in a store of 47,000 chunks. That was the verification of the packs that had been open,
so the stop now records their change times. Of the remaining 7,100 reads, 6,700 were SQLite reading a write-ahead log that was checkpointed
already, so the stop also commits once more, which restarts that log.

## Sweeps

| Option | Verdict |
| --- | --- |
| Count references to each object | Rejected by reasoning. An append rewrites two index pages, and so 128 counts. A count that a crash leaves too low loses data. |
| Store each edge from a child to its page | Rejected for the same 128 writes, although it is idempotent. |
| Store the files that use each object | Chosen. An append writes 3 rows. The sweep stays the same algorithm, on fewer files, and a stale row only makes it read one more. |

Two orders needed care. A confirmation also adds owners: after a crash a moved file can have its replica reference without its rows, while the objects are retained for the old name. And
the cache of retained subtrees is kept by file, or an acquisition would skip a subtree that only another file owns. It now holds only index pages, and a sweep clears only the files that it marks.

## Results

Dev profile, one run each on a loaded machine, at a tenth and at the full size. The figures are the slopes.

| | Before | After |
| --- | --- | --- |
| WAN bytes at a metered site for 3 restarts, for each of 3,000 files | 468 | 2 |
| Reads to collect one file, for each of 47,000 chunks | 1.2 (fd01d72) | 0.01 |
| Reads after a clean restart, for each chunk | 1.39 | 0.12 |

`restart_costs_the_same_with_ten_times_the_versions` failed after this change, which shifts the timing of passes. The fault was older: if the last page of a long history had fewer than
64 replica references, their receipt horizons stayed open, and they were never archived.

## Not done

- The hourly pass still reads every replica reference that is not archived.
- A sweep reads all retained versions of a file that it touches.
