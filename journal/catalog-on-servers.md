# A catalog on three servers

## Problem

`find` and `/v1/changes` listed every directory through the laptop, which stored each head for good. On fd01d72 a search of 100,000 files took 79 MB and 36 s of CPU time, and a list of its changes
30 MB more. That extrapolates to 8 GB and an hour for 10 million. Nothing showed where the bytes were. Servers store no plaintext names, and a laptop's reads must not go backward.

## Decisions

Only the chosen options were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What a search reads | Encrypted pages of 192 names | The heads: 1.4 KB and a decryption for each name. Names in memory: about 600 MB for 10 million, against a server's 76 MB, and a scan at each start. |
| Who keeps it | The 3 first servers of the shared ranking | Every server: each save would cost 120 servers 4 more rows, and each would read every history once. |
| How it learns of a change | A row in the head's batch | An observer, which a crash separates from the head. A mark for the directory: a busy one would be read again at each update. |
| Totals | A row for each subtree, deleted upward and computed again | Adding differences to the ancestors, which goes wrong for good after one missed move. Summing directories at each query, which follows the drive's size. |
| Order of changes | One index for each directory, merged by the subtrees' ranges of times | One index for the drive: a quiet directory's page would scan all other saves. Heads by time: each page would read the histories of all later files again. |
| Retained bytes | What a successor does not keep. An append or a patch states `kept_bytes` in its manifest. | The sum of all versions: 100 appends to 2 GB would show 200 GB. Stored objects: holders know no paths, and share objects between versions. |
| An answer is not older than earlier reads | A quorum sync before each answer | Sending the laptop's recent heads, which needs a position for each server and a fallback anyway. |
| Later reads are not older than the answer | A floor of 65 bytes for each result, and an update of the heads that are stored already | Looking up each result stores 1.4 MB for a page of changes. A read watermark without a head is ignored by listings. A view's minimum claims that its closure is published. |

A renamed file must have one name in an answer. Reading the queued logs one by one gives both names or neither, so the last step of an update reads them under the view's lock.
Subtree rows are computed only after that step. With half of a directory's move they could record a cycle or a wrong parent, and nothing would delete them.

A scan first ran to its end, and any failure led to a walk. On a large or busy drive a timeout would then have made each laptop copy all metadata, which adds to the load.
Now a scan returns a cursor after 2 s, and an overload is an error.

## Evidence

After each fault schedule and each restore schedule, the simulator compares the three queries of a random peer with a walk of the drive. Scripted scenarios cover retained bytes through a purge
and an expiry, a build from an empty disk, a search during renames, and reads through a lagging server after a search.

Without floors, the scenario of the lagging server fails. With a cursor after every row, 400 schedules still pass.

**Figures.** One run each of a build at opt-level 1, on loopback, on a machine with a load of 40 to 130 on 32 cores.

| Drive | Query | Result |
| --- | --- | --- |
| 600 and 6,000 saved files | `find` with one match | 0.04 and 0.02 MB on the laptop's link |
| 3,000 saved files | 1,000 changes; 1,000 matches; `du` | 112 to 124 KB; 113 KB; 3 KB |
| 1,000,000 injected empty files in 10,000 directories (`scale queries`) | The first build, on 3 servers at once | 80 s |
| The same, 5 times in a row after 2 saves | `du`; `find`; 1,000 changes | 0.49 to 0.21 s; 1.6 to 0.82 s; 1.6 to 0.64 s |

The times fell as the servers' work after their start ended. The injected files have one time of save, so the list of changes enters every directory.

## What is left

- A server answers one query at a time, and a search reads every name below its directory. Many users who search the whole of a very large drive at once will queue. An index of trigrams would help, at a cost for each creation.
- A site that is cut off from the three, or from a quorum of any shard, walks as before, and has no `du`.
- Queries with `at` still walk.
- A floor stays until its file or directory is read.
- With homes, a query must sync by scope and name the omitted ones. With access lists, the scan must skip closed volumes.

## Release build

One run of `scale queries` on f5c89c7, with 1 million injected files and 5 queries of each kind: `du` took 195 to 280 ms, `find` 559 to 856, and 1,000 changes 500 to 725.
The first query built the catalog, in 32 s.
