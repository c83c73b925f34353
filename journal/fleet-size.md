# Cost against the size of the fleet

These runs are from before fast commits. Except in the last section, all peers ran on one quiet 32-core AMD EPYC machine, behind the emulated `fibre` WAN, with their data in memory and one
worker thread each. The checker found no violation in any run.

```sh
export MESHDRIVE_THREADS=1 TMPDIR=/dev/shm
bench="meshdrive-testbed bench --profile fibre --sites 30 --files 500 --warmup 2s"    # needs root
$bench --duration 20s --idle 12s --servers 30 --laptops 70 --json 100.json
$bench --duration 20s --idle 12s --servers 30 --laptops 570 --json 600.json
$bench --duration 20s --idle 12s --servers 120 --laptops 2280 --json 2400.json
meshdrive-scale plot 100.json 600.json 2400.json --output journal/fleet-size.svg
```

## 50 writes a second

![Latency, and each peer's traffic, memory and CPU, with 100, 600 and 2,400 peers](fleet-size.svg)

Each column is one run of about 920 saves. Figures for peers are medians unless marked.

| | 100 peers | 600 peers | 2,400 peers |
| --- | --- | --- | --- |
| Servers | 30 | 30 | 120 |
| Save-to-read up to 1 MiB, p50 / p99 ms | 133 / 178 | 134 / 180 | 144 / 271 |
| Server: payload sent, KB/s | 4,187 | 4,169 | 1,126 |
| Server: RSS, MB | 104 | 114 | 92 |
| Server: CPU, % of a core | 14.6 | 16.8 | 9.6 |
| Laptop: payload sent, KB/s | 224 | 7.8 | 0.07 |
| Laptop: RSS, MB | 24.9 | 22.2 | 24.4 |
| Laptop: CPU, % of a core | 1.45 | 0.35 | 0.10 |
| Laptop 24 s after the load: RSS, median / maximum MB | 23.6 / 26.7 | 22.1 / 25.7 | 24.4 / 38.8 |

The load is the same at each size, so a peer's share of it falls as the fleet grows. The median laptop stays under the
goal of 25 MB, but the largest do not return to it.

## Every peer watching

```sh
$bench --duration 10s --servers 30 --laptops 570 --size 4KiB --watchers 600
```

All 600 peers watch one directory that gets 13 versions a second. In 3 runs the last of them had a version 46 to 54 ms
after its success at the median, and 96 to 180 ms at p99. A laptop used 2.1% of a core. The load generator's own timers
were up to 24 ms late at p99, which these times include. `--watched-rank` selects a less busy directory, and
`--watch-all` the whole drive.

## 500 writes a second

```sh
$bench --duration 10s --servers 30 --laptops 120 --rate 500 --max-size 1MiB --read-percent 10 --workload creates
```

This load saturates the machine. In 3 runs save-to-read took 0.55 to 2.2 s at the median and 3.8 to 8.9 s at p99, and 0 to
3 of 5,047 saves failed.

| Limit | Evidence |
| --- | --- |
| CPU: every server receives, verifies and stores every record | Each server used 0.6 of a core, also with 4 KiB saves. |
| One file's log | With the default `--workload mixed` the hottest file gets about 50 overwrites and appends a second, and 53 of 2,741 saves failed. |

## Few cores

These runs used the default threads, on cores of the same machine that other programs shared.

```sh
taskset -c 0-5 meshdrive-scale idle --sites 30 --servers 120 --laptops 380 --duration 8s
taskset -c 0-7 meshdrive-testbed bench --profile fibre --sites 10 --servers 20 --laptops 280 --files 300 --warmup 2s --duration 20s
```

| Fleet | Result |
| --- | --- |
| 120 servers started together on 6 cores, 3 runs | Ready after 21 to 23 s |
| 380 laptops started after them | Ready after 19 to 20 s |
| The same, idle | A server uses 1.4 to 1.6% of a core, a laptop 0.12% |
| 20 servers and 280 laptops on 8 cores, 50 writes a second, one run | Save-to-read p50 177 ms, p99 348 ms; no save failed |

Each save costs CPU on every server, so on one machine the number of servers limits the load. With 80 servers on 6 cores, a third or more
of the saves fail at 50 writes a second. The fleet is idle again within a minute of such a burst.

## Published figures

These were in `docs/design/gossip.md` until 5aff9559, and were not measured again.

Measured on a 32-core AMD EPYC machine with the data in memory (`TMPDIR=/dev/shm`), so no figure includes disk reads.
[The journal](fleet-size.md) has the cost under load, with up to 2,400 peers.

```sh
cargo run --release --example scale -- idle --profile fibre --duration 20s    # emulated WAN; needs root
```

| Idle fleet on a quiet machine, medians | 100 peers |
| --- | --- |
| Until all servers, then all laptops, are ready | 0.7 s, 0.9 s |
| Laptop CPU, % of a core | 0.05 |
| Laptop RSS, mostly pages of the program file | 20.5 MB |
| Laptop requests a second | 1.1 |
| Server CPU, % of a core | 0.9 |
| Server RSS | 29 MB |
| Uplink of a site with 4 servers | 7.6 KB/s |

```sh
cargo run --release --example scale -- many-files --directories 1 --wipe
cargo run --release --example scale -- many-files --directories 9900          # needs 31 GB
```

These run 4 servers and 2 laptops on loopback, and were measured on a busy machine.
The files are empty, and are written straight into the databases with
real certificates but no history.

| | 101,000 files | 10 million files |
| --- | --- | --- |
| A server's database | 76 MB | 7.6 GB |
| Save-to-read of 4 KiB, p50 and p99 in 3 series | 8 to 10 ms, 12 to 17 ms | 9 to 10 ms, 12 to 22 ms |
| A server is ready after SIGKILL | 0.1 to 0.2 s | 0.1 s |
| A server is ready with an empty disk | 7 to 10 s | not measured |
| A server's peak RSS | 77 MB | 76 MB |
| Listing 100,000 entries on a server | 2.4 s | 2.9 s |
| The same on a laptop, the first and the second time | 17 s, 3.2 s | 20 s, 3.5 s |
| That laptop's peak RSS | 32 MB | 32 MB |
