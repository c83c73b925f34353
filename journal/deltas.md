# Compression, patches and resumption

## Problem

Field links bound a save by its bytes. Changing 6 bytes of a 200 MB file and saving it whole sent all of it, text travelled at full
size, a 4 KB `PATCH` could copy 1 MB, each small append stayed an object, and an upload that was cut at 90% started again.

## Options

A prototype counted one copy of 22 edits of survey files, 536 MB in all. Compression alone sent 248 MB. With it, matching fixed chunks sent
172 MB, content-defined chunks of 16 KiB 86 MB, `rsync -z` 77 MB, zstd patches at fixed offsets 26 MB, and aligned patches 20 MB. Exports renumber
every record and classification changes a byte in each, which defeats block matching. Only aligned patches were built into the product.

## Results

Two sets of 19 pairs were made from synthetic survey points with GDAL 3.6, laspy, sqlite3 and LibreOffice. The sets differ in seed, size and LAS
point format. No parameter was changed after either was run. A laptop saved both files of a pair with `PUT`, and a laptop at another site read and
compared them. The figures are that reader's object bytes in KB, without protocol overhead. rsync ran as `rsync -z --no-whole-file -I --stats`,
counting both directions. "First save" is the gain of compression alone.

| Pair | File | First save | rsync | Patches | Other set: rsync | Patches |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| csv-append | 17,892 | 5,947 | 26 | 1.5 | 24 | 1.2 |
| csv-column | 18,307 | 5,947 | 6,157 | 939 | 5,166 | 768 |
| csv-delete | 14,874 | 5,947 | 26 | 2.1 | 25 | 2.1 |
| csv-move | 17,892 | 5,947 | 29 | 2.0 | 27 | 1.8 |
| csv-prepend | 19,833 | 5,947 | 616 | 588 | 618 | 566 |
| csv-row | 17,892 | 5,947 | 27 | 1.6 | 25 | 1.4 |
| dbf-export | 22,680 | 2,933 | 30 | 1.9 | 28 | 1.7 |
| docx-paragraph | 244 | 244 | 103 | 93 | 94 | 84 |
| dxf-export | 13,675 | 1,992 | 2,078 | 310 | 1,795 | 181 |
| fodt-paragraph | 1,561 | 239 | 39 | 2.7 | 38 | 2.9 |
| geojson-export | 31,310 | 4,406 | 35 | 2.5 | 32 | 2.2 |
| gpkg-export | 19,116 | 6,136 | 6,036 | 532 | 5,215 | 631 |
| gpkg-update | 19,116 | 6,136 | 161 | 6.6 | 128 | 5.7 |
| las-classify | 23,240 | 8,080 | 8,460 | 315 | 6,900 | 296 |
| laz-classify | 4,355 | 4,240 | 4,369 | 4,356 | 3,685 | 3,673 |
| shp-export | 5,040 | 2,106 | 2,114 | 70 | 1,817 | 46 |
| sqlite-vacuum | 9,183 | 3,758 | 3,593 | 281 | 3,069 | 251 |
| tiff-deflate | 10,771 | 10,769 | 482 | 443 | 436 | 400 |
| tiff-window | 24,974 | 11,792 | 461 | 63 | 482 | 64 |
| All | 291,957 | 98,514 | 34,842 | **8,010** | 29,605 | **6,979** |

Both totals are under a quarter of rsync's, and no pair exceeds it. LAZ is more than half of them. A well-connected writer sent 2 to 8 copies
of a small change, to the holders and voters.

Through the mount, a deleted line of the 18 MB CSV reached the reader as 1.6 to 2.0 KB with `cp`, `sed -i`, `vim`, `rsync`, and `rm` followed by `cp`,
and likewise through `put` and WebDAV. Without `-n`, `vim` also made the writer send 5.5 MB, for its swap file.

A 2 GB `put` took 71 MB of memory in the peer and 25 MB in the command. A 6-byte edit of it was 145 KB for each copy, nearly all index pages,
so a save now shares the unchanged pages of its reference.

1,000,000 appends of one CSV row left 536 objects, against 37 for the file saved whole. Each wrote 3.2 KB of pages and merges on average. From memory,
on a loaded machine, that file read in 164, 119 and 179 ms, and the whole one in 140, 145 and 206 ms. This was not measured through a peer.

## Edits that reorder

15 further pairs were chosen to be hard: GDAL 3.6, sqlite3 and Python made them from synthetic points and random "photos". They were saved with `put` and read with
`cat` at another site. Two of the first set exceeded rsync, because a moved stretch under 64 KiB got no chunk of its own. That limit is now
1/2,048 of the file, from 8 KiB on. The second set has another seed, size and block length, and was made after that change. Figures are in KB.

| Pair | First set: rsync | Before | After | Second set: file | rsync | Patches |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| cog-window | 573 | 540 | 540 | 6,576 | 556 | 519 |
| csv-blocks-shuffled | 81 | **527** | 93 | 4,869 | 171 | 117 |
| csv-crlf | 1,476 | 734 | 733 | 4,989 | 1,972 | 996 |
| csv-doubled | 12 | 1 | 1 | 9,738 | 14 | 1 |
| csv-every-100th-deleted | 731 | 8 | 8 | 4,820 | 1,104 | 12 |
| csv-sorted | 1,450 | 1,205 | 1,204 | 4,869 | 1,938 | 1,694 |
| csv-tail-kept | 12 | 0 | 0 | 373 | 14 | 0 |
| fgb-export | 1,614 | 98 | 97 | 19,520 | 2,225 | 150 |
| gpkg-export | 5,812 | 1,600 | 1,599 | 15,573 | 7,752 | 2,678 |
| kml-export | 42 | 3 | 2 | 47,518 | 49 | 4 |
| sqlite-index | 1,296 | 836 | 836 | 17,342 | 1,759 | 1,223 |
| zip-5mb-prepended | 5,026 | 5,002 | 5,002 | 16,759 | 5,024 | 5,002 |
| zip-every-third-removed | 102 | 11 | 10 | 7,584 | 98 | 14 |
| zip-one-added | 118 | 93 | 93 | 11,849 | 116 | 93 |
| zip-reordered | 228 | **334** | 72 | 11,758 | 221 | 70 |
| All | 18,576 | 10,993 | | 184,137 | 23,012 | 12,573 |

"After" counts new objects in memory, without peers. The second total is 55% of rsync's, not a third: 5 MB of it are new random bytes, which nothing can
reduce. The 19 pairs above were not run again after this change. Each moved stretch makes a reader decode its whole base chunk, which is why their number is bounded.

## Decisions

| Choice | Why |
| --- | --- |
| Chains of 8 patches | 30 saves of a 19 MB GeoPackage, each with about 470 updated rows, took 0.46 MB. With one patch against the base they took 1.52 MB. A cold read of the last version is 6.24 MB against 6.22 MB. |
| No codec field | An object that is shorter than its plaintext is compressed. So a manifest, whose encoding is fixed, names a compressed chunk unchanged. |
| Anchors over the whole base | The prototype sampled each chunk's start, which cannot follow a long deletion or a move. Here 512 strings of each chunk are indexed on demand: first where the content is expected, and everywhere after 64 KB without a match. Incompressible content without a match in 4 probes is not scanned. |
| Pages count objects, not chunks | 64 chunks with 8 patches each would make a page of 40 KB, and a 4 KB patch must stay under 20 KB. |
| The peer infers a temporary file's reference | In the mount it would serve only the mount. Any similar sibling would make the files of an import depend on each other, and keep a deleted file's bytes alive, so the name must be related or look temporary. |
| A small patch names ranges | A zstd patch would need the chunk on the writer, and the ninth, against the first object, has no bound. The cost: 47 updated rows through the mount sent 116 KB, and the same change saved whole 7 KB. |
| Appends merge in tiers | Servers cannot merge what they cannot decrypt, so the writer sends the tail again. Each merge makes chunks at least 5 times longer. One 4 KB append in 16 then sent 64 KB, and a few 256 KiB, so writes of 2 KiB or more no longer merge. A merge that fits in 20 KB beside 3 pages could not join even two of them. The cost is one object for each such append. |
| Resumption by derived keys | A stored list of chunks would need a row for each, a local copy, and a sync before the first manifest. One salt for each file needs none of them. It costs a hash of each chunk, and a resumed save one query for each. |

## Failures and wrong guesses

- A rewritten range that became patches still copied the 250 KB that remained of its first chunk, because the budget for copies counted
  overwritten bytes. It counts sent bytes now.
- The salt of a resumable save was first written without any sync, and a peer that was killed a second later had lost it. A sync now starts
  in the background.
- A gateway remembered a file's last root only after fetching a page. So it would have been sent the whole base again with the first patch of a file
  of one chunk, or of a pushed one.
- Tests with periodic content stopped streaming and stopped filling links, and still passed. Their content is random now.

## Not done

- A gateway that has restarted does not know which version of an unstriped file it has, and is sent up to 4 MiB of it again, once.
- A moved stretch under 8 KiB is not found, while rsync finds blocks of the square root of the file's length.
- The first append, patch or move after a removal keeps the whole file on the writer until it is encrypted again.

## Published figures

These were in `docs/design/deltas.md` until 5aff9559, and were not measured again.

Bytes that reach a peer with the previous version, against `rsync -z --no-whole-file`, for files that GDAL, laspy, sqlite3, LibreOffice and
Python made from synthetic data. No pair exceeds rsync. [The journal](deltas.md) has every pair and the method.

| Edit | File | rsync | meshdrive |
| --- | ---: | ---: | ---: |
| CSV, one more row | 18 MB | 27 KB | 2 KB |
| GeoPackage, SQL update | 19 MB | 161 KB | 7 KB |
| GeoPackage, export with one more feature | 19 MB | 6,036 KB | 532 KB |
| LAS, classify ground | 23 MB | 8,460 KB | 315 KB |
| LAZ, classify ground | 4 MB | 4,369 KB | 4,356 KB |
| All 19 edits of survey files | 292 MB | 34.8 MB | 8.0 MB |
| CSV, blocks of 28 KB in another order | 5 MB | 171 KB | 117 KB |
| ZIP, 5 MB of random bytes prepended | 17 MB | 5,024 KB | 5,002 KB |
| All 15 edits that reorder, convert or extend a file | 184 MB | 23.0 MB | 12.6 MB |

On an emulated Starlink link, `put` of a 200 MB file with 6 changed bytes takes 0.66 to 0.78 s, and `get` at a fibre site then 0.25 to 0.29 s: 0.9 to
1.05 s in all. Those are 9 edits in 3 runs on a 32-vCPU AMD EPYC VM, with the peers' state in memory.

```sh
TMPDIR=/dev/shm meshdrive-testbed scenario --profile field --sites 6 --servers 12 --laptops 2 \
    run -- benchmarks/large-file.sh target/release/meshdrive 200 3
```
