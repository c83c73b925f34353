# Baseline

The tag `baseline` is commit `4d3ae9e`, the first on which the main job ran. Later versions are measured against it.

All figures are from a release build on one 8-core AMD EPYC virtual machine that also ran the load generator and the
WAN emulator. The 60-peer runs kept its cores busy, so they include CPU queueing, and they vary a lot between runs.
Compare versions by running them alternately on one machine.

## Save-to-read

`meshdrive-testbed bench`: 50 saves/s for 60 s, 1,000 initial files, every byte checked, no wrong answer. Times are in
ms, for seeds 1, 2 and 3.

| Fleet | Up to 1 MiB, p50 | Up to 1 MiB, p99 | Up to 64 KiB, p99 | Failed saves |
| --- | --- | --- | --- | --- |
| 12 peers, loopback | 13.6, 16.1, 18.0 | 50.5, 55.2, 82.3 | 38.8, 41.7, 67.1 | 0 |
| `--profile fibre --sites 6 --servers 12 --laptops 48` | 260, 184, 250 | 660, 427, 791 | 529, 333, 640 | 0 |
| The same, while both servers of a site are killed (seed 1) | 269 | 955 (595 before) | | 0 |
| The same, while they are paused (seed 1) | 240 | 845 (521 before) | | 0 |
| `--profile field --sites 10 --servers 20 --laptops 40` (seed 1) | 761 | infinite | infinite | 82 of 2,454 |

On `field`, 491 of 8,686 reads also failed with `unavailable`.

| Part, p50 / p99, median run | Saved | Visible | Bytes read |
| --- | --- | --- | --- |
| Loopback | 11.0 / 39.5 | 2.2 / 8.2 | 2.4 / 14.2 |
| `fibre` | 180 / 484 | 39 / 102 | 22 / 213 |

On `fibre` the median server used 25% of a core and peaked at 129 MB; the median laptop 3.8% and 39 MB.

## Scenarios

`meshdrive-testbed scenario`, 12 peers on loopback, one run each. All pass.

| Scenario | Result |
| --- | --- |
| `tree`: CPython 3.11's `test` directory, 3,760 files, 123 MB | `put` 10.8 s, `get` 3.9 s, highest peak RSS 130 MB |
| `large-file`: 2 GB | saved in 13.9 s, read in 10.3 s, highest peak RSS 179 MB |
| `race` | 50 races of 10 writers, each with one winner; 500 appends from 10 peers, each once |
| `paused-holder` | refused after a 20 s pause; no late write appears |
| `wipe` | all 15 pairs of servers |
| `restart-all` | every version read on every peer |

## Later comparisons

journal/earlier-figures.md has 7d828d2 against `baseline`, on the development machine. This is the earlier comparison, on a machine that ran
nothing else. Its host withheld CPU time during the third pair.

| Figure | Goal | Floor | Commit 76b87ab | `baseline` |
| --- | --- | --- | --- | --- |
| Save-to-read up to 1 MiB, p50 | | 120 | 137, 135, 149 | 171, 165, 166 |
| The same, p99 | 300 | 120 | 176, 172, 233 | 304, 309, 296 |
| Up to 64 KiB, p99 | 200 | 120 | 154, 147, **202** | 269, 280, 272 |
| New files of 64 KiB, with every peer watching, p99 | 200 | 120 | 157, 147, **281** | 257, 239, 851 |
| Up to 1 MiB while 2 servers are killed, p99 | 1.25 times quiet | 120 | 185, 175, 208 | 331, 284, 328 |
| The same while 2 of one site's 3 are paused | 1.25 times quiet | 120 | 192, 187, 208 | 327, 327, 408 |
| Saved until on every peer, p99 | 150 | 0 | 16, 13, 78 | 59, 46, 421 |
| The same on `field` | 2,000 | 335 | 410, 407, 406 | 1,282, 1,636, 4,473 |
| Save-to-read p99 on `field` with 30 sites: fibre | 2 times the floor | 106 | 136, 138, **221** | 257, 1,200, ∞ |
| Starlink | The same | 465 | 734, 774, 822 | ∞, ∞, ∞ |
| LTE | The same | 587, 539, 587 | **1,190**, 1,028, 1,013 | 5,238, 5,688, ∞ |
| Geostationary | The same | 2,289 | 3,382, 3,250, 3,102 | ∞, 12,276, ∞ |
| One file, 50 appends a second from 20 sites (40 peers), save-to-read p99 | 1,000 | 120 | 527, 433, 768 | 93% or more fail |
| An idle laptop after the load, median RSS in MB | 25 | | 24.6, 24.8, 24.9 | 27.0, 27.1, 27.5 |
| The same, % of a core | 0.2 | | 0.1, 0.1, 0.1 | 0.4, 0.3, 0.6 |
| `put -r` of 10,000 files of 4 KiB (18 peers), s | 20 | | 7.8, 7.9, 10.1 | 20.3, 20.4, 23.4 |
| `get -r` of them at another site, s | | | 11.4, 11.3, 11.0 | 10.3, 10.3, 11.2 |
| 4,000 saves of 4 KiB a second for 5 s (12 peers on loopback), p99 | | | 155, 105, 907 | 90% or more fail |

Most figures of both commits were worse on the development machine. To separate machine from code, 7cba5ca and 7d828d2 alternated
there, with the first two workloads side by side. The ranges overlap, except for 0.1 MB of RSS and the hot file's 10 ms.

| p99 in ms | 7cba5ca | 7d828d2 |
| --- | --- | --- |
| New files of 64 KiB | 171, 168, 164 | 174, 180, 163 |
| Hot file | 461, 450, 443 | 440, 438, 441 |
| 4,000 saves a second | 1,135, 1,223, 681 | 1,552, 1,206, 630 |
| Idle laptop, median RSS in MB | 26.3, 26.2, 26.1 | 26.3, 26.3, 26.4 |

The third run of 7d828d2 in the docs was slow in both fleets that ran then (`field` and the hot file). Its cause was not found.
