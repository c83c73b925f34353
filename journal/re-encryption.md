# Encrypting whole files again after a removal

## Problem

A save normally reuses its base version's unchanged chunks. A removed member knows the keys of those chunks, so it could
decrypt nearly all of a version that was appended to or patched after its removal.

## Measurement

A laptop appends 10 KB to a file that it has cached, once before and once after each of 3 removals. The append before a
removal takes the path that "changed chunks only" would always take, so that option needed no separate build.

Release build, 6 servers and the laptop on loopback, the laptop limited to 50 MB/s, on a 32-core machine with a load
average above 100. Times include starting `curl`. Bytes are the laptop's `meshdrive_chunk_sent_bytes_total`.

| File | Changed chunks, ms | Sent | Whole file, ms | Sent |
| --- | --- | --- | --- | --- |
| 10 to 70 KB | 37, 30, 28 | 0.05 MB | 45, 29, 32 | 0.15 to 0.35 MB |
| 1 MB | 43, 36, 34 | 0.05 MB | 77, 83, 93 | 5.1 to 5.3 MB |
| 50 MB | 31, 38, 42 | 0.05 MB | 1,097, 1,093, 1,093 | 50.0 to 50.1 MB |
| 250 MB | 31, 29, 32 | 0.06 MB | 5,281, 5,287, 5,248 | 250.0 to 250.1 MB |

Saves up to 1 MiB went to 5 servers at once, hence the factor of 5.

The cost is one upload of the file: 1.05 to 1.10 times the uplink's floor for the large files. Encryption itself does not
show. Computed from that, the first change of a 2 GB file costs 42 s at 50 MB/s, 19 minutes at 15 Mbit/s and 1.6 hours at
3 Mbit/s, plus a download if the file is not cached, and 6 GB of replicas until the old version's retention ends. Each
file pays once for each rotation, and only if it is appended to, patched, moved or restored. An overwrite uploads
everything anyway.

## Options

| Option | Result |
| --- | --- |
| Changed chunks only | Constant cost, but the removed member decrypts 99.996% of the appended 250 MB version. |
| Whole file at its first save after a removal | Chosen. Nothing measurable at the median size of 10 KB. |
| Every file at the removal | Not built: it would rewrite 40 TB to protect versions that the member could already read. |

There is no switch for the first option, because it breaks the guarantee. Removing several members in one command shares
one rotation. `tests/membership/secrecy.rs` checks the guarantee against every peer's stored data.
It fails, as it should, when re-encryption is
disabled either for appends and patches or for moves and restores.

## Local disk

The first version fetched the whole file before it encrypted a byte, whatever the cache quota. It now fetches windows of 16 chunks, one ahead of the
encoder. For a file of 100 MB in chunks of 16 KiB and a quota of 0.5 MB, the writer's packs peaked at 3.8 MB. The streamed read's windows could not be
reused: they follow offsets of one stored tree, while this reads the edited tree, whose other objects belong to the upload.

## By a server

The cost above falls on the worst link of the drive, each week in which somebody leaves: 24 s at 10 Mbit/s for 100 bytes that are appended to 30 MB. A server can do the work, but the
version carries the writer's signature, so a modified server must not choose its content.

| Option | Verdict |
| --- | --- |
| The server returns the new tree | Not built. It could substitute any content. |
| The server gives each stored object a new key, and the writer computes the new IDs from the old objects | Not built. It needs no compression, but keeps the overwritten bytes inside trimmed and patched chunks, and needs a second way to build trees. |
| **Both encode the plaintext with keys that derive from the writer's secret** | Chosen. It is the mechanism of a resumed upload, whose first attempt ran on the server. Another zstd version, a failure and a lie all end alike: the holders lack an ID, and the writer sends it. |

Ranges are cut at the edits. With fixed cuts the writer would send a whole chunk for each edit. Changed bytes get random keys: with derived ones, a member who is removed during the save could test guesses of a short change.

In the simulator, a laptop sent these bytes for a file of 18 MB, of which it had sent all before: 26,837 for a rename, 15,756 for an append of 100 bytes, and 29,978 for a patch.

**Costs.** The writer still reads the whole old version, and downloads it if it is not cached. The server chooses the holders, so a slow site gets no replica of the new version. The first 16 MiB are encoded twice in turn, and the rest in parallel.

## Small files

The first append to a short file after a removal took a Prepare, a round trip for the receipts and an Accept. Its new tree now goes to the voters, so it is a fast commit.
**Wrong guess:** that it also had to be encrypted before the commit began. Then 4 concurrent appends sent 4 trees, and a fast attempt has no round trip to overlap.
