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
