# Figures of earlier commits

[Performance](../docs/performance.md) has the current figures. These were published there before, the newest first.

## Commits 0a68cbd to f4fd5c3

**Save-to-read** is the time from the scheduled start of a save until a peer at another site holds the verified bytes.
On the `fibre` profile a round trip takes 60 ms, which is the floor of a [fast commit](../docs/design/fast-commits.md).

Loads are open-loop, at 50 saves a second unless noted, with two reads for each. The *office load* has overwrites, creates, appends and deletes of Zipf-distributed
files, with a median of 10 KB and a mean of 200 KB, and one save in 15 into a new directory. Every byte is checked. A failed save counts as infinite; a correct
conflict refusal is counted apart.

Times are in ms unless marked. A cell has the median of the runs' p50, then each run's p99. Figures in bold miss their goal.
They are of commit 0a68cbd unless noted. Commit 5faf64b is release 0.1.0, which takes two round trips for a commit.
Only the next section has [path claims](../docs/design/path-claims.md). The second and the uploads include a round trip in which a write [confirms its path](../docs/design/architecture.md#paths).

### Path claims

```sh
sudo SEED=61 benchmarks/goals.sh target/release/meshdrive headline faults
```

These are 3 alternating runs with seeds 61 to 63, on a 32-core virtual machine with 42 peers and the WAN emulated. No save failed. Commit fd01d72 is release 0.2.0.
The first three rows are of f4fd5c3. The others are of a74e37e, on a contended host, and fd01d72 ran them once.

| Save-to-read, p50 / p99 | Goal for p99 | f4fd5c3 or a74e37e | fd01d72 |
| --- | --- | --- | --- |
| New files of 64 KiB | 80 | 78 / **84, 84, 87** | 142 / 150, 152, 149 |
| Office load, up to 64 KiB | 90 | 78 / **138, 116, 142** | 147 / 227, 224, 263 |
| Office load, up to 1 MiB | 120 | 79 / **152, 141, 161** | 157 / 262, 251, 277 |
| 64 KiB while 1 of 18 servers is killed | 90 | 78 / **104**, 90, **98** | 141 / 162 |
| While 2 are paused | 150 | 79 / **151, 162, 156** | 141 / 165 |
| While a site's only server is killed | 161 | 78 / 153, **162**, 141 | 139 / 217 |
| During the removal of a member | 1.25 times the first row | 80 / **240, 127**, 99 | 139 / 211 |
| Through `sync`, in 30 directories (one run) | 110 | 103 / **115** | |
| Through the mount, in 30 directories (one run) | 170 | 172 / **198** | |

The last two rows come from `benchmarks/sync.sh` and `benchmarks/mount-save-to-read.sh`.

### Homes

```sh
sudo SEED=61 benchmarks/goals.sh target/release/meshdrive homes
```

These are new files of 64 KiB, in 3 runs of f4fd5c3 with the machine and seeds of the first three rows above. No save failed.

| p50 / p99 | Goal for p99 | 3 servers at the home | 4 servers |
| --- | --- | --- | --- |
| A save in a [home](../docs/volumes.md) | 15 | 10 / **16**, 14, **16** | 10 / **17**, 15, 15 |
| Save-to-read from there to another site | 50 | 48 / **66, 60, 64** | 49 / **67, 62, 64** |

While 2 of 6 sites are cut off, ordinary saves elsewhere take 78 / 83, 86, 85 with 30 homes in the drive, and 78 / 84, 83, 85 with none.

### One slow server

```sh
sudo benchmarks/slow-server.sh target/release/meshdrive
```

These are 3 alternating runs on the same machine, with 8 servers and 8 laptops at 4 sites. The goal is twice the p99 without a fault, which is about 143.

| p99 while one server | 27de591 | fd01d72 |
| --- | --- | --- |
| Runs 2 ms in every 500 | 145, 147, 226 | 345, 5,122, 2,429 |
| Runs 5 ms in every 100 | 144, 143, 143 | 1,212, 278, 734 |
| Has a link of 1 Mbit/s (f92c8ec) | 259, 257, 263 | 291, 611, 343 |
| Takes 400 ms for each sync (45aba28) | 144, 144, 140 | 146, 143, 141 |

### 42 peers at 6 sites

```sh
cargo build --release --workspace
sudo SEED=61 benchmarks/goals.sh target/release/meshdrive headline faults kinds loaded    # has each row's command
```

These are 3 alternating runs of 5faf64b and of a build from shortly before 7eccd08, with seeds 61 to 63. One fleet ran at a time, on one 32-core AMD EPYC virtual
machine with the WAN emulated. The first three rows are of 4e41cc4, with seeds 71 to 73. No save failed.

| Save-to-read | Goal for p99 | p50 / p99 | 5faf64b |
| --- | --- | --- | --- |
| New files of 64 KiB | 80 | 76 / **82, 81, 81** | 135 / 137, 139, 139 |
| Office load, up to 64 KiB | | 74 / 114, 161, 138 | p99 260 to 262 |
| Office load, up to 1 MiB | | 76 / 144, 200, 145 | 134 / 267, 267, 268 |
| 64 KiB while 1 of 18 servers is killed | 90 | 76 / **98**, 85, 84 | 135 / 140, 152, 138 |
| While 2 are paused | 150 | 77 / 105, **161**, 142 | 135 / 140, 141, 165 |
| While a site's only server is killed (30 peers) | 161 | 75 / 153, 155, 138 | 134 / 584, 602, 585 |
| During the removal of a member | 174 | 76 / 105, 108, 137 | 136 / 649, 576, 196 |
| With 0.5% packet loss | 150 | 77 / 90, 134, 86 | 136 / 196, 195, 195 |
| Below 1 to 4 new directories | 90 | 83 / **102, 109, 91** | 393 / 660, 652, 648 |
| Beside 96 busy loops on the 32 cores | | 118 / 195, 287, 181 | 159 / 314, 218, 203 |
| 10 files of 1 MiB a second | 160 | 137 / **163, 162**, 160 | 170 / 253, 258, 267 |
| 20 edits of 4 KiB a second, in files of 16 MiB | 90 | 78 / 85, 85, 83 | 256 / 414, 405, 406 |
| 2 files of 4,096 KiB a second | | 287 / 474, 359, 478 | 556 / 623, 635, 637 |
| Appends to one file from 20 sites (40 peers) | 1,000 | 336 / 412, 416, 404 | 338 / 413, 413, 418 |

- Figures are rounded, so one that equals its goal may be just above it. A fault's window has about 270 saves. The row of 4,096 KiB has 15 to 28, so its p99 is the slowest save.
- About 1% of the office load are appends that overlap another save of their file. They take up to two round trips.
- The removed member's last successful save ended within 71 ms (goal: 2 s), and the call returned after 9.1 s (goal: 12 s). The goal for p99 is 1.25 times that of 5faf64b without a fault.
- Losing a site's only server forces one more round trip, so that goal is 1.25 times the quiet p99 plus 60 ms.

### Photos

```sh
sudo benchmarks/medium-files.sh target/release/meshdrive
```

New files on `fibre`, with 18 servers and 12 laptops at 6 sites on one otherwise idle machine. Each cell has the p50 of save-to-read in ms, in 3 alternating runs.

| Size | Floor | Goal | d8aa210 | Of that: saved; read | fd01d72 |
| --- | --- | --- | --- | --- | --- |
| 1 MiB | 81 | 120 | **136, 139, 135** | 123; 10 | 199, 200, 201 |
| 4,300 KiB | 148 | 225 | **270, 277, 273** | 223; 45 | 591, 541, 588 |
| 9 MB | 240 | 350 | **447, 465, 499** | 340 to 387; 85 to 99 | 799, 807, 764 |

The slowest save of 9 MB took 569 to 1,006 ms. A save above 4 MiB is pushed only to the sites that [read large files in its directory](../docs/design/transfer.md#streamed-saves), so a site's first
such read crosses the WAN.

### 2,400 peers with fast commits

The figures here are older than the [journal's table](where-the-time-goes.md), which has each phase, the machines' load, and the rates at which the drive gives way.

```sh
meshdrive-testbed provision --hosts HOSTS --sites 30 --servers 120 --laptops 2280 --upload-limit 50MB --output fleet
meshdrive-testbed bench --inventory fleet/inventory.toml --workload office --files 3000 --warmup 3s --duration 30s --seed 21   # after starting the peers
```

The fleet ran on 120 virtual machines of 4 cores and varying speed, connected by user-space tunnels. The 30 sites were in 6 groups, with an emulated 60 ms between
groups and none within one. Sites had no bandwidth limit. A LAN round trip took at least 2 ms, as did each of the load generator's three calls.
The first two rows are 3 alternating runs with seeds 21 to 23, each begun seconds after the fleet's start. The others are one run each.

| Office load | Goal for p99 | p50 / p99 | 5faf64b |
| --- | --- | --- | --- |
| Up to 64 KiB | Half of 5faf64b | 90 / **242, 165, 164** | 147 / 289, 288, 287 |
| Up to 1 MiB | Half of 5faf64b | 92 / **250, 221, 216** | 150 / 304, 304, 290 |
| Up to 1 MiB, in the 10 s in which the peers of 2 of a site's 4 machines are killed | 1.25 times the 231 before | 88 / 193 | |
| In each 10 s in which another site is cut off | The same | 88 / 187, 185 | |
| During the removal of a member, which took 9.4 s | 380 | 96 / **390** | |
| While all peers watch one directory | | 154 / 432 | |
| From a save's success until the last of them has the event | 150 | 49 / **260** | |

No save failed, and the checker found no violation. Of the slowest 1% in the second row, 13 were creates, 12 appends, 12 overwrites, 4 in new directories and 3 deletes.

| Scenario | Result |
| --- | --- |
| The killed and cut-off peers | The load above left them out. A [fault test's load](../docs/testing/testbed.md#other-machines) ran on them and on all servers meanwhile. Its audit found no violation in 848 versions. |
| Paused writer | It lost its lease after 10.2 s. Both late appends were refused. |
| Rotation | The removed member's last successful save ended after 0.55 s. |
| Fan-out to 2,279 pinned laptops, scaled to 2,000 chunks of 8 KiB at 410 KB/s | The last ended at 1.19 times one copy's 40 s (goal: 1.2), and the writer sent 1.02 copies (goal: 1.1). Every copy was verified. |

### 10,000 peers

These are single runs on the same machines, with `--laptops 9880`. The servers started 15 s before the laptops, and all peers were ready within 75 s. No save failed.

| Up to 1 MiB | Goal for p99 | p50 / p99 |
| --- | --- | --- |
| Office load, for 20 s | | 99 / 300 |
| 500 new files a second for 10 s, of which a tenth are read (`--workload creates --max-size 1MiB --read-percent 10`) | 1.5 times the above | 150 / 396 |

The office load was not run at 500 saves a second.

### Uploads over limited uplinks

```sh
sudo benchmarks/uploads.sh target/release/meshdrive    # has each row's command
```

Laptops copy random bytes into the drive from a site with an emulated uplink of which no peer is told. Every file is read back at another site.

| Column | Meaning | Goal |
| --- | --- | --- |
| `failed` | Saves that a laptop's peer failed, also if the command repeated them | 0 |
| `copies` | The site's sent bytes, with headers and idle traffic but less 4 KB a file, for each saved byte | 1.2 |
| `time` | The duration, over that of the saved bytes alone at the uplink's rate | 1.25 |
| `save_p99`, `lease_p99` | A colleague's saves of 10 KB and lease renewals in ms, during the upload and before it | Twice |
| `not_live` | Checks in which another site missed one of the site's servers | 0 without faults |
| `metered` | The content and all bytes that an idle LTE site received, over the saved bytes. It gets every record | No content |

These are the medians of 3 runs of f92c8ec, and one run of fd01d72, on a 32-core AMD EPYC virtual machine with all rows at once. No save of f92c8ec failed.
Where fd01d72 did not save every file, the last column ends with the number that it saved.

| Uplink, Mbit/s | Files | `copies` | `time` | fd01d72: `copies`, `time` |
| --- | --- | --- | --- | --- |
| 0.5 | 300 KB by `sync` | 1.20 | **1.30** | 2.44, 2.17 |
| 15, then 1 | 3 MB by `sync` | 1.17 | 1.25 | 0 of 2 |
| 1 | 100 KB, 50 calls at once | 1.12 | 1.19 | 2.36, 2.00 |
| 2 | 10 KB by `put -r` | **1.31** | **1.74** | 10.90, 10.78; 199 of 700 |
| 3, geostationary | 1 MB by `put -r` | 1.09 | 1.21 | 1.16, 1.37 |
| 5 | 3 MB through the web page | 1.07 | 1.11 | 1.14, 1.14 |
| 8 | 200 KB to 5 MB, with an outage and two crashes | 1.13 | **1.32** | 6.48, 6.49; 17 of 24 |
| 10 | 4 MB through the mount | 1.06 | 1.22 | 1.08, 1.26 |
| 15 | 3 MB by `put -r` | 1.07 | 1.09 | 4.96, 5.21; 12 of 25 |
| 15 | One of 64 MiB | 1.06 | 1.10 | 1.07, 1.16 |
| 15 | 10 KB to 5 MB from 4 laptops | 1.07 | 1.10 | 1.09, 1.16 |
| 15 and 3 in turn | 2 MB by `sync` on 2 laptops | 1.08 | **1.31** | 5.67, 5.86; 10 of 24 |
| 100 | 100 KB to 12 MB by `put -r` | 1.08 | 1.11 | 1.10, 1.17 |
| 100, head office | 20 to 400 KB by `put -r` | 1.10 | 1.19 | 1.14, 1.21 |

- The metered site received no content. Records and idle traffic are 2.4% of the head office's import, and 34% for files of 10 KB.
- `save_p99` and `lease_p99` are within twice their quiet values; one run beside `put -r` at 15 Mbit/s had exactly that, 352 against 176. Beside the web page's upload they are
  272 to 288 and 233 to 236, against 210 to 248 and about 160 before it. The [journal](uplink-scheduler.md#the-remaining-misses) has the cause of each miss.

### Slow links and high rates

```sh
sudo benchmarks/slow-links.sh target/release/meshdrive 41 busy field rate    # has each row's command
```

The links are emulated, and no peer is told their rates. These are seeds 41 to 43 on one otherwise idle 32-core AMD EPYC virtual machine, with a build from shortly before 0a68cbd.
The row of 1,000 Mbit/s has the build and seeds of the 42 peers. The three seeds of `field` ran side by side. No save failed.

| Half of all saves come from one of 30 sites | Up to 64 KiB (goal: 110) | Up to 1 MiB |
| --- | --- | --- |
| 1,000 Mbit/s | 77 / 105, 104, 102 | 78 / 184, 156, 155 |
| 400 Mbit/s | 76 / 97, 101, **111** | 77 / 267, 255, 235 |
| 100 Mbit/s | 84 / **206, 297, 368** | 89 / **609, 601, 639** (goal: 350) |

| `field` at 8 saves a second: p99 over its floor (goal: 1.5) | Fibre | Starlink | LTE | Geostationary |
| --- | --- | --- | --- | --- |
| As declared | **1.8, 1.8, 1.8** | 1.3, 1.4, 1.3 | 1.4, 1.2, 1.3 | 1.3, 1.2, **1.53** |
| The median of those p99, ms | 137 | 841 | 1,411 | 3,744 |
| At a third of the rates | 1.2, **2.1, 2.0** | 1.2, 1.2, 1.2 | 1.2, 1.2, **1.55** | 1.4, 1.4, 1.3 |
| No class or NAT declared (0a68cbd, on a shared machine) | **2.1, 1.6, 1.7** | 1.3, 1.5, 1.3 | 1.3, 1.3, 1.4 | **1.8**, 1.5, 1.2 |
| Uplink bytes for each saved byte, as declared (goal: 1.3) | | **1.7, 1.9, 1.6** | **1.6, 1.5, 1.4** | **1.4, 1.6, 2.0** |

With nothing declared, a new drive needed about 2 minutes until every peer was ready.

| 12 peers on loopback, files of 4 KiB for 10 s | 2,000 a second | 3,000 | 4,000 | 5,000 (goal: 100) |
| --- | --- | --- | --- | --- |
| p99 of the save | 58, 32, 31 | 729, 65, 66 | 359, 933, 553 | **29 to 33% fail** |

### Many small files

```sh
benchmarks/imports.py target/release/meshdrive --rows put
sudo benchmarks/beside-import.py target/release/meshdrive     # save-to-read beside an import; no figures yet
```

These are 3 alternating runs with files of 4 KiB, 6 servers and 6 laptops on loopback, on a quiet 32-core virtual machine. CPU time is that of all peers and the command.

| | Goal | 7feb2447 | fd01d72 |
| --- | --- | --- | --- |
| `put -r`, files a second | 10,000 | **2,351 to 2,502** | 857 to 888 |
| CPU ms for each | 1.5 | **5.6 to 6.1** | 11.1 to 11.9 |
| Signature checks on one server for each | 0.2 | **0.44 to 0.51** | 5 |

Scattered saves by 24 writers on 6 laptops (`--rows scattered`) gain nothing from batches: 843 to 955 a second at **17.1 to 17.5** CPU ms (goal: 4) on d8aa2101, and 812 to 900 at 17.2 to 17.8 on fd01d72.
Directly after the import they took 24 to 27 ms on 7feb2447, against 17 to 18. So the import probably leaves about 2 ms of background work for each file, which the table omits.

```sh
sudo benchmarks/tree-fetches.sh target/release/meshdrive
```

| 10,000 such files, seconds | Goal | 5d165ad | fd01d72 |
| --- | --- | --- | --- |
| First `get -r` | 1 | **2.9 to 3.3** | 10.0 to 10.7 |
| First `sync` | 1 | **3.4 to 4.1** | 8.2 to 8.7 |
| `get -r` with nothing changed | 0.6 | **0.7 to 0.8** | 1.3 to 1.5 |

### Other figures

With 10 million files, save-to-read is as fast as with 101,000, a server peaks at 76 MB (goal: 1 GB), and it is ready 0.1 s after
a restart (goal: 10 s). Those files are empty and injected; the [journal](fleet-size.md#published-figures) has the method.

| Topic | Page |
| --- | --- |
| Spreading a large file; uncapped `put` and `get` | [Transfer](fan-out.md#published-figures) |
| The command line, HTTP, the mount and WebDAV compared | [Mount](mount-round-trips.md#published-figures) |
| Latency and throughput of one connection | [Network](congestion-control.md#published-figures) |
| Database and chunk store | [Storage](storage.md#published-figures) |
| Measured only on earlier commits: overload, fairness to TCP, small saves during a fan-out, trees, memory | [Below](#before-commit-0a68cbd), [by fleet size](fleet-size.md) |

## Before commit 0a68cbd

These were the published figures before commit 0a68cbd, and in the last section those of that commit. Times are in ms unless marked, and figures in bold miss their goal.

### 42 peers at 6 sites

```sh
cargo build --release --workspace
sudo target/release/meshdrive-testbed bench --profile fibre --sites 6 --servers 18 --laptops 24 --warmup 3s --duration 12s \
    --files 300 --workload creates --size 64KiB --seed 11    # each row adds or replaces options
```

These are 3 runs of commit a2a45ac, with seeds 11 to 13, on one 32-core AMD EPYC virtual machine with the WAN emulated. A cell has the median of the
runs' p50, then each run's p99. A run has about 580 saves, so its p99 is the sixth slowest. No save failed, and the checker found no violation.

| Save-to-read | Options | Goal for p99 | p50 / p99 | 5faf64b |
| --- | --- | --- | --- | --- |
| New files of 64 KiB | | 80 | 76 / **83, 80.3, 80.7** | 136 / 142, 140, 137 |
| While 1 server is killed | `--fault kill --victims server-0` | 90 | 78 / **102**, 86, **92** | 136 / 141, 142, 155 |
| While 2 servers are paused | `--fault pause --victims server-0,server-1` | 150 | 78 / 146, **205, 163** | 136 / 144, 166, 143 |
| With 0.5% packet loss | `--loss-percent 0.5` | 150 | 77 / 93, 86, 106 | 137 / 196, 197, 194 |
| Below 1 to 4 new directories | `--workload new-directories` | 90 | 80 / **103, 94, 183** | 432 / 680, 848, 700 |
| During the removal of a member | `--fault remove --victims laptop-5` | 175 | 77 / **209**, 136, 138 | not run |
| New files of 1 MiB | `--size 1MiB --rate 10` | 160 | 139 / **188**, 151, 156 | 170 / 265, 256, 259 |
| New files of 2 MiB | `--size 2MiB --rate 5` | | 190 / 298, 271, 246 | not run |
| Office load, saves up to 64 KiB | `--workload office`, without `--size` | | 75 / 138, 138, 157 | not run |
| The same up to 1 MiB | | | 76 / 169, 207, 170 | 135 / 273, 296, 266 |
| 64 KiB on 6 servers | `--servers 6 --laptops 12` | 80 | 76 / **90, 82, 86** | not run |
| 64 KiB at 30 sites, one run | `--sites 30 --servers 60 --laptops 30 --files 60 --duration 10s --rate 25` | 80 | 83 / **102** | not run |
| 1 MiB at 30 sites, two runs | The same, with `--size 1MiB --rate 5` | 160 | 142, 149 / **162, 226** | not run |
| 4 KiB edits of 16 MiB files, at commit 2c9c382 | `--workload range-edits --files 32 --file-size 16MiB --size 4KiB --rate 20` | 90 | 78 / 82, 85, 83 | 257 / 405, 405, 407 |

- The first row, the new directories and the fleets of 30 sites had the machine alone. The others shared it with one or two more fleets.
  The host withheld up to 3% of the CPU time with seed 11, and up to about 1% with the others.
- Commit 5faf64b takes two round trips for a commit. Its runs lasted 15 s with seed 1, and did not alternate with these. Nor did those of etcd,
  which had a p99 of 183 to 193 ms on the first row's load.
- The removed member's last successful save ended 133 to 138 ms after the removal began (goal: 2 s), and the call returned after 9.1 s (goal: 12 s).
  The goal for p99 is 1.25 times that of 5faf64b without a fault.
- Appends are 14 of the 18 slowest saves of the office load.

The path of a save changes with its size at 256 KiB ([pushes](../docs/design/transfer.md#pushing-small-saves)), at 500 KB with this uplink ([copies](../docs/design/transfer.md#copies)), and
at 4 MiB. Each column is one run of 22 to 29 saves, with `--files 20 --duration 8s --rate 3`:

| Size, KiB | 240 | 280 | 480 | 520 | 1,100 | 1,300 | 4,096 | 4,300 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Save-to-read, p50 | 91 | 92 | 102 | 124 | 139 | 144 | 293 | **532** |
| The slowest | 95 | 100 | 117 | 131 | 148 | 163 | 439 | 632 |

So 4 MiB is a cliff. A longer save passes along a chain of holders, commits in two round trips, and is not pushed to the readers' sites.

[Transfer](fan-out.md#published-figures) has the figures of large files. [The journal](save-latency.md#runs) has all runs.

### A site without its only server

```sh
sudo target/release/meshdrive-testbed bench --profile fibre --sites 6 --servers 6 --laptops 24 --warmup 3s --duration 15s \
    --files 300 --workload creates --size 64KiB --fault kill --victims server-0 --seed 1
```

The fault lasts for the middle 5 s. It forces one more WAN round trip on each save or read at the site, so the goal with one fault is 1.25 times the
quiet p99 plus 60 ms: 162 to 182. The cells have the save-to-read p99 of seeds 1 to 3 at commit 8ed2652, on one 32-core AMD EPYC virtual machine with the three
fleets side by side. The host withheld 6% of the CPU time in the first two runs, and 0.4% in the third. No save failed.

| Fault | Before the fault | During the fault | Whole run | Whole run at commit 7afd181, on another day |
| --- | --- | --- | --- | --- |
| One server killed | 97, 87, 82 | **310, 198, 171** | 160, 158, 147 | 403 to 409 |
| One server paused | 95, 86, 82 | **385**, 163, 163 | 293, 157, 155 | |
| Two servers paused | 99, 86, 83 | **344, 511, 409** | 321, 474, 384 | 758 to 766 |

Most of the slowest saves begin 3.1 to 3.5 s after the fault, at any site, while laptops replace their polls of the failed server.

### 2,400 peers

These figures are of commit 52f6b93, which took two round trips for a commit. Fast commits have not been measured at this size.
`baseline` is commit 4d3ae9e, the first to run this benchmark.

```sh
meshdrive-testbed provision --hosts HOSTS --sites 30 --servers 120 --laptops 2280 --upload-limit 50MB --output fleet
meshdrive-testbed bench --inventory fleet/inventory.toml --files 10000 --duration 30s --seed 3 --watchers 100   # after starting the peers
```

The fleet ran on 120 virtual machines of 4 cores and varying speed. The 30 sites were in 7 groups, with an emulated 60 ms between
groups and none within one. Sites had no bandwidth limit. A LAN round trip took 3 to 5 ms, as did each call from the load generator.
Each figure is from one run of commit 52f6b93. The runs with faults and that of `baseline` had 3,000 files and seed 1.
[The journal](large-fleet.md) has all runs.

| Figure | Goal for p99 | Floor | p50 / p99 | `baseline` |
| --- | --- | --- | --- | --- |
| Save-to-read, up to 1 MiB | 300 | 120 | 156 / 277 | 241 / 376 |
| Save-to-read, up to 64 KiB | 200 | 120 | 154 / **219** | 239 / 306 |
| Up to 1 MiB, in the 10 s around a power loss of 2 of a site's 4 machines | 1.25 times the 256 before it | 120 | 159 / 281 | not run |
| Up to 1 MiB, around two removals of members, which took 1.4 s each | | 120 | 159 / 718 | not run |
| Saved until the last of 100 watching peers has the event | 150 | 0 | 12 / 123 | not run |
| The same with all 2,400 watching one directory, at commit 13b00ae | 150 | 0 | 67 / **232** | not run |

No save failed, and the checker found no violation. The tail is the 3% of saves that wait for another save of the same file. With
every peer watching, save-to-read p99 rose to 491 ms. Right after the load, the median laptop had **28 MB** resident and the largest 33 MB.

On the same fleet, a paused writer lost its lease after 10.2 s, and its late writes were refused. A
[scaled fan-out](fan-out.md#published-figures) reached 2,279 pinned laptops in 1.23 times the time of one copy.

**Headroom.** An earlier build ran 10,000 peers on these machines. Its p99 was 341 ms at 50 saves a second, and it did not keep up
with 500. On one machine, [the servers' CPU and the hottest file's log](fleet-size.md#500-writes-a-second) give way first at that rate.

### Slow links and overload

```sh
cargo build --release --workspace --bins --examples
sudo benchmarks/slow-links.sh target/release/meshdrive SEED busy field transfers overload    # has each row's command
sudo target/release/examples/transport_benchmark contention --workload TCP --rate-scale 0.1
```

The links are emulated, and no peer is told their rates. Each cell has 3 runs with different seeds, on an idle 32-core AMD EPYC virtual machine unless marked.
[The journal](link-probes.md) has all runs. The busy site and `field` have no timings from an idle machine.

| Figure | Goal | Result |
| --- | --- | --- |
| Failed saves of 900 at 10 sites of 10 to 1,000 Mbit/s that change, with queues of 500 ms (a loaded machine) | 0 | 0, 0, 0 |
| Failed saves on `field` with 30 sites: as declared, at a third of its rates, with nothing declared (a loaded machine, one run each) | 0 | 0, 0, 0 |
| Uplink bytes for each saved byte in the first of those runs: Starlink, LTE, geostationary | 1.3 | **1.6, 1.6, 1.4** |
| p99 of small saves during a fan-out at 100 Mbit/s, times the quiet value: at the writer's site; elsewhere | 1.25 | **4.9, 4.5, 4.6; 5.4, 5.2, 4.2** |
| Share of an uplink beside a TCP Cubic upload: 100 Mbit/s; Starlink at 1.5 Mbit/s | 50% | 33%, 72%, 25%; 47%, 47%, 53% |
| Saves a second of 12 peers on 8 cores that are offered 1,000; 3,000 | 80% of the capacity | 568, 561, 588; 479, 563, 549 |
| p99 of those that succeed, at 3,000 | 1,000 | **1,283, 1,376, 1,325** |

### Hot files and trees

These figures are of commit 7d828d2, which also took two round trips for a commit.

```sh
cargo build --release --workspace
sudo benchmarks/goals.sh BINARY    # has each row's command
```

These are 3 alternating runs of each commit on one 32-core AMD EPYC virtual machine, with the WAN emulated and up to two fleets side
by side. A fleet has 60 peers unless the row says otherwise. The host withheld up to 3% of the CPU time. ∞ means failed calls.

| Figure | Goal | Floor | Commit 7d828d2 | `baseline` |
| --- | --- | --- | --- | --- |
| New files of 64 KiB, with every peer watching, p99 | 200 | 120 | **208**, 184, **277** | 308, 288, 295 |
| Saved until on every peer, p99 | 150 | 0 | 64, 50, 60 | 121, 100, 87 |
| The same on `field` | 2,000 | 335 | 415, 387, 647 | 1,788, 1,339, 1,304 |
| One file, 50 appends a second from 20 sites (40 peers), save-to-read p99 | 1,000 | 120 | 586, 492, **1,886** | 93% or more fail |
| An idle laptop after the load, median RSS in MB | 25 | | **26.6**, **26.4**, **26.6** | 29.2, 28.9, 28.9 |
| The same, % of a core | 0.2 | | 0.1, 0.1, 0.1 | 0.6, 0.6, 0.6 |
| `put -r` of 10,000 files of 4 KiB (18 peers), s | 20 | | 9.6, 9.5, 9.8 | 24.8, 23.9, 24.8 |
| `get -r` of them at another site, s | | | 11.3, 11.1, 11.4 | 13.2, 11.8, 13.2 |
| 4,000 saves of 4 KiB a second for 5 s (12 peers on loopback), p99 | | | 2,102, 2,085, 2,205 | 25 to 60% fail |

No save of the later commit failed.

### Highest rate of small saves

```sh
meshdrive-testbed bench --workload creates --size 4KiB --read-percent 1 --files 100 --warmup 1s --duration 20s --rate RATE
```

At commit 13b00ae, twelve peers on one 32-core machine sustained **4,000** saves a second, against a goal of 5,000. At 4,500 the p99 was 2 s,
and at 5,000 1.3% were refused as `overloaded`. In the runs above, the p99 is 2 s already at 4,000.
The limit is CPU: a save costs 6 ms over all peers, of which the protocol requires 1.8 ms.

### 42 peers at commit 0a68cbd

These are 3 alternating runs of each commit, with seeds 51 to 53, on one 32-core AMD EPYC virtual machine with the WAN emulated. No save failed, and the checker found no violation.

| Save-to-read | Goal for p99 | p50 / p99 | 5faf64b |
| --- | --- | --- | --- |
| New files of 64 KiB | 80 | 77 / **82, 94, 87** | 137 / 142, 151, 145 |
| Office load, up to 64 KiB | | 75 / 170, 137, 145 | 137 / 269, 272, 272 |
| Office load, up to 1 MiB | | 77 / 188, 147, 160 | 138 / 283, 279, 275 |
| 64 KiB while 1 of 18 servers is killed | 90 | 97 / **421, 124, 117** | 147 / 160, 203, 209 |
| While 2 are paused | 150 | 106 / **518, 211, 181** | 147 / 163, 201, 214 |
| While a site's only server is killed (30 peers) | 169 | 89 / **181, 196, 190** | 147 / 527, 569, 652 |
| During the removal of a member | 181 | 88 / **218, 302**, 159 | 141 / 600, 780, 249 |
| With 0.5% packet loss | 150 | 161 / **720, 473, 233** | 155 / 204, 351, 220 |
| Below 1 to 4 new directories | 90 | 318 / **1,565, 800, 353** | 519 / 678, 1,072, 749 |
| 10 files of 1 MiB a second | 160 | 147 / **224, 227, 203** | 173 / 256, 221, 226 |
| 20 edits of 4 KiB a second, in files of 16 MiB | 90 | 82 / **117, 139, 130** | 258 / 411, 414, 413 |
| 2 files of 4,096 KiB a second | | 314 / 439, 487, 475 | 566 / 610, 631, 621 |
| 2 files of 4,300 KiB a second | | 546 / 635, 645, 582 | 639 / 655, 709, 684 |
| Appends to one file from 20 sites (40 peers) | 1,000 | 362 / 455, 460, 404 | 349 / 414, 510, 434 |

- The first three rows had the machine alone. The others ran two or three fleets side by side, and were short of CPU: in each run of 200 s, the virtual CPUs waited
  250 to 980 s for the host. Fast commits suffer more from that than 5faf64b does.
- Above 4 MiB a save passes along a chain of holders, commits in two round trips, and is not pushed to the readers' sites. That is a cliff.
- The removed member's last successful save ended within 81 ms (goal: 2 s), and the call returned after 9.1 s (goal: 12 s). The goal for p99 is 1.25 times that of 5faf64b without a fault.
- Losing a site's only server forces one more round trip, so that goal is 1.25 times the quiet p99 plus 60 ms.

The busy site at 1,000 Mbit/s had 74 / **262, 374, 492** up to 64 KiB, and 75 / 310, 385, 496 up to 1 MiB.
