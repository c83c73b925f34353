# Votes and proposals straight to the sites

## Problem

Save-to-read took 2.5 round trips at best, and its p99 up to 64 KiB was 227 to 232 ms against a goal of 200. Sorting
one run's record by latency showed that the tail is appends which overlap another write of their file, 3 to 4% of the saves.
An overlapping overwrite is refused instead, and is not counted.

With 60 ms round trips, let the predecessor start at 0 and the append at `s`, between 0 and 120 ms:

| Step | Before | Now |
| --- | --- | --- |
| The appender learns its base | max(120, s + 60), from the promises | max(90, s), from the proposal |
| Receipts for the new tree | + 60 | + 60 |
| Votes | + 60 | + 60 |
| The reader's site has the head | + 30 | + 0 |
| Save-to-read | 210 to 270 | 120 to 210 |

## Changes

`meshdrive-testbed bench --profile fibre --sites 6 --servers 18 --laptops 42 --files 2000 --duration 30s --warmup 3s`.
Each row is one run of one development build with one change switched off, on a 32-core machine at load 170 to 220. The two
runs of the first row differ by 20 ms, so only the gain of direct votes is clearly above the noise. Times are in ms.

| Without | p50 | p99 up to 64 KiB | p99 up to 1 MiB | p90 of overlapping appends up to 64 KiB |
| --- | --- | --- | --- | --- |
| Nothing, 2 runs | 148, 156 | 178, 198 | 206, 230 | 225, 229 |
| Direct votes | 185 | 245 | 268 | 258 |
| Building on the predecessor's proposal | 155 | 216 | 244 | 265 |
| No turn for a stale base | 154 | 203 | 235 | 225 |

Direct votes raised a server's CPU use from 19.4% to 20.4% of a core in those runs.

Two more changes were not timed alone:

- A Prepare to the proposer's own site overtook an older ballot there, which then lost that vote. That matters when 2
  acceptors are down. It is now delayed to arrive with the others. A test on virtual time shows the expected 3 round trips.
- A laptop looks up all unknown components of a path at once, by guessing their directory IDs. That saves one LAN round
  trip for each component, which one machine cannot show.

With 65 mixed saves a second, three quarters of them to one file (`--sites 10 --servers 10 --laptops 30 --files 1 --rate 65 --size 4KiB`),
the p99 of a save fell from 7.6 s to 1.3 to 1.4 s, with all changes together. Over half of that load is correctly refused as
stale, so the run fails the checker's rule on the share of successes.

## Result

Release builds on an idle 32-core machine, 3 alternating runs, with 2 or 3 emulated fleets side by side. The later commit
also has unrelated changes to the transport and to CPU use. No save failed. Save-to-read in ms:

| Arguments added to the command above | Figure | `b4444d6` | `4f69679` |
| --- | --- | --- | --- |
| | p50 | 163-164 | 131-132 |
| | p99 up to 64 KiB | 226-228 | 139-144 |
| | p99 up to 1 MiB | 232-242 | 165-168 |
| `--workload creates --size 64KiB` | p99 | 169-174 | 137-139 |
| `--fault pause --victims server-0,server-6` | p99 during the fault | 253-264 | 211-224 |
| `--fault kill --victims server-0,server-1` | p99 during the fault | 250-265 | 207-227 |

The fault window gained less than the quiet figure, so it is now 1.25 to 1.37 times that, against a goal of 1.25. Its slowest reads
wait 30 ms for the announcement or 60 ms for content. The likely cause is that votes and pushes go to a failed server for the
4 to 5 s until liveness drops it. Redirecting them as soon as the link stalls was not tried.

## Options not built

| Option | Why not |
| --- | --- |
| Votes to every server | 4 times the messages of one assembler for each site, to save one LAN hop. |
| Dropping the announcement | It covers a failed assembler and lost votes, and a duplicate costs one lookup. |
| Holders send rebuilt receipts straight to the acceptors | It would save 30 ms more. The record names its holders, so the writer would have to guess them, and lose its spares. |
| The predecessor's tree travels with its content, at time 0 | Extending a tree needs its key, which must not leave the writer before the promises. |
| No Prepare under a held lease | The Prepare is how a writer learns of a removal. |

## What failed

- A receipt on an undecided predecessor is used two slots after the decided head, so collection must fence two slots. The first
  version (`0e49005`) asked for both in one call, which the protocol refuses. No unused tree was released and no intent was
  settled by repair until `61b81a1`. Repair's tests showed it, and I misread their output before that commit.
- Starting a build anew sends an unacknowledged body again. So a body over 256 KiB finishes its first build first. The table was measured with a limit of
  64 KiB.
