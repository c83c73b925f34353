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
