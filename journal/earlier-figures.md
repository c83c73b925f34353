# Figures of earlier commits

These were the published figures before commit 0a68cbd, and in the last section those of that commit. Times are in ms unless marked, and figures in bold miss their goal.

## 42 peers at 6 sites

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

[Transfer](../docs/design/transfer.md#measurements) has the figures of large files. [The journal](save-latency.md#runs) has all runs.

## A site without its only server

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

## 2,400 peers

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
[scaled fan-out](../docs/design/transfer.md#measurements) reached 2,279 pinned laptops in 1.23 times the time of one copy.

**Headroom.** An earlier build ran 10,000 peers on these machines. Its p99 was 341 ms at 50 saves a second, and it did not keep up
with 500. On one machine, [the servers' CPU and the hottest file's log](fleet-size.md#500-writes-a-second) give way first at that rate.

## Slow links and overload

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

## Hot files and trees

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

## Highest rate of small saves

```sh
meshdrive-testbed bench --workload creates --size 4KiB --read-percent 1 --files 100 --warmup 1s --duration 20s --rate RATE
```

At commit 13b00ae, twelve peers on one 32-core machine sustained **4,000** saves a second, against a goal of 5,000. At 4,500 the p99 was 2 s,
and at 5,000 1.3% were refused as `overloaded`. In the runs above, the p99 is 2 s already at 4,000.
The limit is CPU: a save costs 6 ms over all peers, of which the protocol requires 1.8 ms.

## 42 peers at commit 0a68cbd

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
