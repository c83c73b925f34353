# The outside checker

## Problem

The simulator shares its authors' assumptions and leaves out QUIC, SQLite, HTTP and real scheduling. A second test had
to judge real processes by their replies alone, over some 90,000 writes and 300,000 reads in a run.

## Decisions

None of the rejected options was built; the reasons are estimates.

| Question | Rejected | Chosen |
| --- | --- | --- |
| How to check an order | A linearizability search. It is exponential in the number of unknown outcomes, of which a run has thousands. | The API numbers the versions, so the checker attributes one write to each and replays them. |
| How to record bytes | A hash of each read. It cannot tell which unknown write made a version, nor where wrong bytes came from. | 61-byte cells that encode their write and position. A read becomes a list of extents. |
| Who may lose a disk | Any server at any time, which exceeds the fault bound and makes a loss legal. | Two servers, redrawn whenever every `status` says that repair is complete. That tests the status too. |
| How to end the peers | `PR_SET_PDEATHSIG`, which fires when the spawning thread exits. | A shell leads their process group and kills it when its pipe closes. |

## What it found

41 API tests, written from the documentation before the binary existed, all passed at their first run. The fault runs
found these:

| Commit | Run | Failure |
| --- | --- | --- |
| e1f4ec8 | 3 of 8 runs of 7 minutes | A file set sent through two peers with one idempotency key was refused because of its own version. |
| e1f4ec8 | 1 of those 8 | After a partition, a move's target was shown while the directory of its source was still unknown. |
| e1f4ec8 | Both 30-minute runs, at minute 5 | Other jobs took the machine's CPU (load average 230). Saves fell from 2,400 a minute to almost none, half of all requests were hedges, and 50,000 writes got no reply within 40 s. |
| 7a50c7f | 30 minutes on `field`, at minute 26 | A server's removal took over 300 s. Successive ones took 10, 7, 22, 71 and 246 s, as the history grew. |
| 7a50c7f, dd8b357 | 30 minutes on `fibre`, in the audit; 1 of 6 runs of 7 minutes | After a key rotation, an append to a file of 1 to 2 MB never completed. |
| dd8b357 | 1 of those 6 | A body that paused for `timeout_ms` got `invalid_request`, which no client retries. |

No run lost a saved version or returned a wrong byte. The checker itself was wrong four times
([corrections](checker-corrections.md)).

With the overload fixes (3d6e0af), 64 peers confined to one core for 60 s saved 0 to 17% of their writes, and were back
to normal about 10 s after getting their cores back. `throttle-all` now covers this.

## Wrong guesses

- `nice` was expected to protect the long runs from other jobs. It has no effect between
  scheduler autogroups.
- The power-loss test ended by cutting all machines and restarting all but two, and expected the rest to recover by
  themselves. By design they wait for the missing acceptors. The audit ran after `peer remove --lost`.
- Short runs found none of the bugs above. They needed hundreds of faults, or a long history.
