# A tree request acts on the versions that it has listed

## Problem

Model-run testing found requests that named their targets by path or by time:

| Request | Named by | Result |
| --- | --- | --- |
| WebDAV `COPY` to a new directory | The path of each file, when its turn came | A mix of two trees, with status 201 |
| `COPY` over a directory, and a restore | The path of each source directory | The same, during the listing |
| `MOVE` over a directory | The latest `saved_ns` of its entries | A concurrent save from a slow clock was deleted |
| `rm -r`, WebDAV `DELETE`, a restore of a mode or a spelling | The path of each directory | They changed a directory that had taken the path since |
| The page's restore | A second listing, after its question | It replaced a save that was made while the question was open |

The invariant: *each write of a tree request names the etag that the listing had, each copy names a file ID and a version, and all listed entries are of one tree.*

## Decisions

Only the chosen options were built.

**The entries of a replaced directory.** A server must be able to finish their deletion after the mover has crashed.

| Option | Verdict |
| --- | --- |
| The etags in the marker | A record has at most 1 MiB, and every server keeps each head. |
| A hash of the listing in the marker | It shows that something differs, but not what, so one late save would send the whole tree to `lost+found`. |
| The etags as versions of an internal log, 2,000 in each, which the marker names | Chosen. It costs one commit for each 2,000 entries before the move, and 21 bytes for each on 5 acceptors. |

**A copy** uses the plan of a restore in both cases. That deleted WebDAV's own recursion, sends no content, and saves each shapefile as one.

**What a dry run showed.**

| Option | Verdict |
| --- | --- |
| The client sends the etags back | The reply has only 1,000 changes, and a request would need a body of any size. |
| The client sends a hash of the plan, and any difference refuses all | No storage. But a tree with one busy file could never be restored. |
| The dry run stores its plan, as the first call of an idempotency key | Chosen. The retry's rules exist already. It costs 30 bytes for each change on every server, so a plain dry run stores nothing. |

**Pages of changes** are ordered by time, file ID and version, because the parts of a file set share one time.
