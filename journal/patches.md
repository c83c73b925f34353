# What a patch moves

## Problem

A patch of 1 MB that crossed a chunk boundary moved 2.1 MB to each peer. `apply_edits` copied what remained of
both boundary chunks to new chunks, so even a patch of one byte moved a whole chunk, which the writer first downloaded.

## Options

The figures are calculated for a patch of one chunk's length at a random offset, in chunks.

| Option | Moved: mean, worst | Stored for each byte in use, worst | Cost |
| --- | --- | --- | --- |
| Copy both remainders | 2, 2 | 1 | |
| Chunks of a quarter of the size | 1.25, 1.25 | 1 | 4 times the requests, index and CPU for every transfer |
| Always name a byte range of the old chunk | 1, 1 | a million | One remaining byte keeps a whole chunk. |
| A range if half of the chunk remains | 1.25, 1.5 | 2 | |
| A range if a quarter remains (chosen) | 1.06, 1.25 | 4 | A second page format |

Only the first and the last were built: the same patch to a 2 GB file now moves 1.0 MB to each of 35 peers.
With other lengths both remainders can be copied, which adds under half a chunk.

[Deltas](deltas.md) later dropped the limit of 8 MiB, and copies a remainder only if the write sends as much itself.

## Consequences

- Overwritten bytes stay inside a reused chunk after the old version has expired. No interface returns them, but a member
  who decrypts the chunk can read them. That is no new reader: the first save after a removal encrypts the whole file
  again, through the ranges, and so drops them. An overwrite drops them too.
- Files of up to 8 MiB, which covers documents, still copy. They keep no overwritten bytes, and a cold read stays as small
  as the file.
- Only a page that lists a range has format 2, so every other page is byte for byte as before. The ranges are in the
  encrypted part, and holders treat both formats alike.
- One chunk can now appear twice in a tree. Collection marks what is reachable and never subtracts one tree from another,
  so it needed no change. A download requests such a chunk once.
- A manifest cannot name a range. If a truncation leaves only one trimmed chunk, it is copied.
