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
wait 30 ms for the announcement or 60 ms for content.

## Failed servers

With 2 of a site's 3 servers paused, the record showed the slow reads at that site in the first 4 s. They waited 32 to 37 ms
for the announcement and 50 to 71 ms for content. Votes and pushes went to the failed servers until liveness dropped them.

| Option | Verdict |
| --- | --- |
| Each sender avoids its own stalled links | Not built. A laptop plans the push but has no link to other sites, and acceptors that notice at different times split their votes. |
| Faster heartbeats | Not built. They cost CPU when idle, and a false removal blocks reads at the gate. |
| The assembler times its site's replies, and reports a silent server to all | Chosen (30fc9a6). It adds one LAN reply for each server and write, and nothing when idle. |

Alone, in one run each of a development build on the shared machine with seed 1, that gave a p99 of 181 ms during the pause (168
before it) and 177 ms during the kill (166 before it).

Then 96e54f1 and 89fa377 ran alternately, as release builds with seeds 1 to 3. The later commit also hedges reads past a small
site's gateways ([bugs/early-swarm.md](bugs/early-swarm.md)). No save failed. Save-to-read p99 in ms:

| Fleet and fault | Window | 96e54f1 | 89fa377 |
| --- | --- | --- | --- |
| `--servers 24`, 2 of one site paused | Before | 169, 196, 168 | 173, 210, 191 |
| | During | 214, 256, 244 | 178, 254, 203 |
| | After | 167, 195, 205 | 166, 202, 198 |
| | During / before | 1.27, 1.31, 1.45 | 1.03, 1.21, 1.06 |
| `--servers 6`, the only servers of 2 sites killed | During | 1,952, 1,887, 1,940 | 647, 588, 601 |
| `--servers 18`, overloaded: no fault | 10 to 20 s | 374, 280, 207 | 268, 271, 241 |
| The same, 2 of one site paused | During | 452, 306, 262 | 252, 275, 266 |
| The same, 2 killed at different sites | During | 351, 300, 240 | 260, 288, 245 |

The three fleets with 18 servers ran at once, beside a fourth that was starting. That was too much for 32 cores: their medians
were 141 to 171 ms instead of 132. Their ratios to the fleet without a fault are 0.94 to 1.10, but the load hides part of any
difference. A repeat on the shared machine, at load 100 to 230, was noisier still: pause 1,734, 315, 262 against 274, 306, 254, and
kill 207, 287, 214 against 205, 262, 197. A server's CPU use did not change measurably: 18.0-18.2% against 17.8-18.6%.

A window has 500 saves, so its p99 depends on which appends overlap. Seed 2's middle window has a p99 of 262 ms without any fault.

**A site that loses its only server misses the goal**, at 3.0 to 3.7 times the quiet value. Its laptops send each request through a
server of another site, which doubles most round trips, and they get no pushes.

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
