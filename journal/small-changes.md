# A small change to a large file in one round trip

## Problem

4 KiB appended to or patched into a 16 MiB file and read by range took 300 to 340 ms at a 60 ms round trip. The writer fetched
the root page, collected receipts and committed. The reader then fetched the page and the chunk. A [fast commit](../docs/design/fast-commits.md)
has each acceptor hold the whole tree, which is impossible at any size.

## Options

Only the last was built. The round trips of the others are calculated.

| Option | Round trips | Why not |
| --- | --- | --- |
| Holders send their receipts to the acceptors, who then vote | 1.5 | About 95 ms before any read. It needs no new state, and was the fallback. |
| Receipts are part of the certificate | 1 | Recovery would need the holders, so their failure would block the log. |
| An edited file moves to its acceptors | 1 | 5 whole copies of any file, and all of a directory on the same servers |
| A record names a checkpoint tree and a tail tree | 1 | A second root in stored records. Readers, repair and collection handle two trees for good, and a full tail forces a slow save. |
| The record names the base's holders, and acceptors hold the new objects until those have the tree | 1 | Chosen. A successful save ends as a classic one does, and a holder without stripes needs no new encoding. |

## What had to be added

- **The writer may crash after 2 votes and before any holder has the change.** A named holder that sees such a head fetches the delta
  after 250 ms. If it misses the record, an acceptor's pass finds the holders of the newest complete version, and has them copy.
- **The base could expire first.** So no hold of a file is released while its newest version has a delta and too few confirmed holders.
  Keeping only the direct predecessor would fail for two incomplete versions in a row.
- **Boot IDs in such a record vouch only for the base.** Repair treats them as unconfirmed. The gate counts them while 3 voters are live.
- **Index pages are pushed**: up to 72 KiB after a streamed save, and with each small change to a striped file. Without that, the writer and
  the reader each pay a round trip for every level. A gateway for one chunk is not the file's gateway, so it first asks that one on the LAN.

Wrong guess: that LAN request seemed harmless for repair's copies too. It let a server rebuild an expired tree from a neighbour's cache.

## Evidence and gaps

On virtual time a patch takes one round trip. The repair tests crash the writer after 2 votes, cut the power of an acceptor at 8 times,
and block completion for 75 retention periods. 1,412 simulator schedules with 511 such versions passed.

One run of `bench --workload range-edits` (30 peers, 8 files, 10 saves a second) gave 81 ms for the save and 90 ms for save-to-read at the
median, and 108 ms at the p99. That was a debug build at raised priority on a machine with a load average near 90, so it shows the number of
round trips and no more. Three runs beside compilers had medians of 131 to 166 ms. The gains of the delta and of the pushes were not measured apart.

- A version that no client saw succeed, and that is superseded and stays incomplete for a whole retention period, can lose its base.
- The index beyond 72 KiB, about 800 chunks, is cold: a first patch there costs the writer one more round trip.
- A server that writes a file of which it is a holder commits classically, because another server must first copy its share.
