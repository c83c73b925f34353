# One peer's bulk data path

Without rate limits, a large file was saved at 435 MB/s and read at 475 MB/s. docs/transfer.md has the current figures.

## Roofline

| Step | CPU seconds for each GB |
| --- | --- |
| AES-256-GCM of the content | 0.08 |
| BLAKE3, at each peer that receives or reads an object | 0.14 |
| One copy in memory; each hop makes about 4 | about 0.1, estimated |
| Writing to new pages of the page cache (`dd`, 1.4 GB/s) | 0.7 |
| One QUIC connection, at each end (1,130 MB/s) | 0.9 |

The slowest stage that cannot be split is one QUIC connection, at about 1,100 MB/s. A save takes 3 hops and 4 writes, so at
least 10 CPU seconds for each GB. A read through the HTTP API fetches the whole range before it sends any, so its two phases add up.

On this kind of VM, memory that the guest has not touched lately is far slower: first touches were 35% of all CPU time in one
run, and the unchanged code then needed 13 s for 2 GB instead of 4.6 s.

## Each change alone

`put` and `get` of 1 GB on `cluster up`'s 6 servers, with their state in memory, on 12 cores of a heavily loaded machine.

| Change | `put`, s | `get`, s | Kept |
| --- | --- | --- | --- |
| Encrypt the next chunk while the last is written | 2.70 to 2.16 | | yes |
| Write a backlog to 4 packs, because Linux serializes the writes to one file | 2.57, 2.37 to 2.33, 2.44 | 2.27, 2.12 to 1.82, 1.76 | yes |
| A send buffer of 1 MiB on the Unix socket | | 2.26, 2.69 to 1.98, 1.65 | yes |

Together, in 3 alternating runs of `scenario large-file --size 1GB` on an idle VM, the save fell from 2.7 to 3.0 s to 2.3 to
2.4 s, and the read from 2.5 to 4.0 s to 2.2 to 2.4 s. The old code was slower there than its published 435 and 475 MB/s,
so the published rates did not rise. **They remain at about 40% of the roofline.**

What remains of a `put` is spread out: waking threads takes 21% of its CPU time, copies 15%, and ciphers and hashes 12%.
Decoding objects without a copy would save about 3%, and was not built.

**A bug that this found.** With a disk slower than the network, a reader kept its whole window of 256 MiB in memory and
peaked at 390 to 430 MB, which fails `scenario large-file`. The window now shrinks while more than 32 MiB waits for the
disk, and the peak on the same kind of machine is 145 MB.

## After compression

The stages of `put` and `get` were overlapped further: `put` takes its first hash on several threads, a single save encodes 10 chunks at once instead of 3, a holder syncs each full
pack while the upload runs, `get` is one streamed request, hashes beside its writes, and syncs as it goes. Only the depth was measured alone.

`benchmarks/large-file.sh` with 1 GB, in 3 alternating runs on an idle VM, in ms. The state is in memory unless noted. The variants came from environment
variables in a build that was not kept.

| Build | `put` | `get` |
| --- | --- | --- |
| 5faf64b, the first fleet of each run | 3,848, 1,926, 1,691 | 4,184, 1,637, 1,681 |
| 5faf64b | 1,966, 1,539, 1,771 | 2,075, 1,709, 1,787 |
| 5faf64b on the disk | 2,608, 2,342, 2,381 | 2,202, 1,711, 1,765 |
| New, the first fleet of each run | 1,962, 1,973, 1,972 | 1,429, 1,380, 1,286 |
| New | 1,969, 2,101, 1,880 | 1,338, 1,390, 1,274 |
| New on the disk | 2,213, 2,107, 1,920 | 1,703, 1,409, 1,375 |
| 3 chunks at once | 2,241, 2,359, 2,087 | 1,475, 1,667, 1,300 |
| 4 workers on laptops | 2,491, 2,130, 1,961 | 1,345, 1,258, 1,198 |
| An upload window of 48 MiB, and 8 chunks of read-ahead | 2,077, 2,013, 2,050 | 1,581, 1,311, 1,302 |
| Both of those | 2,009, 1,988, 1,955 | 1,296, 1,092, 1,087 |
| The same with 8 workers everywhere and 20 chunks at once | 2,415, 2,110, 2,340 | 1,455, 1,191, 1,247 |
| New, 2 GB with caches of 100 MB | 3,786, 3,503, 3,482 | 2,604, 2,539, 2,391 |
| 5faf64b, 300 MB on `fibre` | 6,335, 6,335, 6,328 | 3,249, 3,209, 3,454 |
| New, 300 MB on `fibre` | 6,379, 6,375, 6,376 | 3,306, 3,133, 3,234 |

`get` reaches 68% of the roofline, and about 80% with 4 workers and more read-ahead, which were not adopted because each worker costs an idle laptop memory.
**`put` stays at 46%, and in memory its median is 11% slower than that of 5faf64b.** The guess was that the writer's encoder or its two workers were the limit, but more of
either changes nothing, so the serial stage is elsewhere and was not found. On a loaded machine the writer spent 3.8 CPU seconds on each GB: 0.5 on three
BLAKE3 passes, 0.2 on failed compression, 0.8 on its own copy. Each holder that forwards spent about 4.

The plain `GET` of `scenario large-file` peaked at 240 and 250 MB on a loaded machine: up to 256 MiB were requested when the disk fell behind. With
128 MiB the idle VM peaked at 128, 153 and 172 MB, against 147, 144 and 121 for 5faf64b. The effect of that window on a fan-out at real size was not measured.

## TCP against QUIC

Commit 7e71a50 carries long calls over a pool of TLS connections on TCP, and ca41bb7 removes it. A microbenchmark had
predicted a large gain: 0.68 CPU seconds for each GB against 3.0, with QUIC packets of 1,400 bytes.

| Long calls use | `put`, s | `get`, s | CPU seconds of the servers, for both |
| --- | --- | --- | --- |
| QUIC | 2.33, 2.44 | 1.82, 1.76 | 18.7, 18.6 |
| TCP within a site | 2.36 | 1.80 | 18.1 |
| TCP between fibre sites too | 2.62, 2.52 | 2.04, 1.86 | 17.0, 16.4 |

TCP saves a tenth of the CPU time and makes nothing faster. QUIC's packets have 6,500 bytes on loopback, so TCP would save
more on Ethernet, but QUIC already fills 1 Gbit/s with under half a core. TCP would need a second open port, and its own
priorities, rate limits and bounds. QUIC stays. A LAN of 10 Gbit/s without jumbo frames is the case to measure again.

## Fewer copies

The goals for 1 GB were 900 MB/s and 10 CPU seconds for `put`, and 1,000 MB/s and 4 for `get`. **All four are missed, and `put` did not improve.** These changes were timed together, beside 6 workers on laptops instead of 2:

| Change | Expected gain, from the profile |
| --- | --- |
| A streamed or fetched object shares the memory of its message | 3 of about 17 copies in `put`, and 1 in `get` |
| Encoding does not clear its buffer first | Up to 1.4% of `put`, and 4.7% of `get` |
| A chunk is compressed only if a sample of 64 KiB shrinks | 0.4 s for each GB. A chunk whose only redundancy lies between the samples stays uncompressed. |
| The writer's cache copy runs beside the chain, and holds no slot of the encoder | No CPU time |

Release builds on an idle machine, with the state in memory, in 3 alternating runs:

| | fd01d72 | d8aa210 |
| --- | --- | --- |
| `put`, MB/s | 481, 439, 450 | 460, 450, 460 |
| Its CPU seconds | 20.8, 22.4, 22.5 | 24.5, 22.1, 24.3: command 1.8, laptop 5.9, servers 14.5 to 16.7 |
| `get`, MB/s | 430, 637, 658 | 679, 730, 729 |
| Its CPU seconds | 11.2, 9.1, 8.5 | 9.3, 9.5, 9.1: command 1.7, laptop 4.7, servers 2.9 |

- **Wrong guess:** the laptop's 2 workers are the serial stage of `put`. They compute 2.8 s for each GB, and on a loaded machine they were runnable for three quarters of the time. But 6 workers changed nothing. The stage is still not found.
  `put` made 120,000 context switches. Each holder spends 5 s on a GB, and neither its pack writes nor the congestion window were examined.
- **Wrong guess:** `postcard::to_extend` copies a slice at once. In a debug build it was a loop, with 4% of the samples. The `Vec` flavor replaces it.
- d8aa210 still has that loop, and cuts every chunk into four fragments whenever it takes another site for distant, which may explain its context switches. Without both, a debug build on a loaded machine took 29.0 CPU seconds beside 30.6 for
  the code before these changes, in one run.
- In a debug build's profile of `put`, 44% is the kernel: clearing new pages for four copies in the page cache and for packets, copying, and waking threads. Copies in user space are 11%, BLAKE3 7% and AES-GCM 6%.
- The one thread of `get` that writes the local file took 1.7 s for each GB on a loaded machine, which alone would bound it at 590 MB/s there.
- Not built: hashing the local file beside the upload (0.15 to 0.2 s for each GB before the first byte), forwarding a chain's request without encoding it again (2 copies), and a read that bypasses the cache, from which
  neighbors and later patches take their chunks.
