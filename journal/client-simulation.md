# The front ends run on the simulated drive

**Problem.** The simulator stopped below `Drive`. A test of the mount started 6 peers and 2 mounts, so stale saves were found one at a time by
model-run testing, and each got its own heuristic. 44 of 70 known-issue scripts concerned clients.

**Decision.** `Services` implements `Drive`, so the simulation runs the code that a node runs. The mount's `Volume` takes an `Arc<dyn Drive>`, a
`ProcessTable` and Tokio's clock. `testing/clientsim` has the generator and the checker, and a front end implements one trait.

| Option | Result |
| --- | --- |
| A `Drive` in memory | Not built. The mount's bugs were in file IDs, tombstones and traced moves, which it would have had to imitate. |
| Port the mount to `Environment` | Not built: every `spawn`, `sleep` and lock would change, and WebDAV and `sync` too. |
| Run the services' futures in Tokio tasks, and advance the simulator every 5 ms of Tokio's paused clock | Chosen. It needs no adapter, since the simulator's futures take any waker. A peer cannot crash during a call. |

A schedule of 24 steps takes about 0.2 s of one thread in a debug build on a loaded machine. A test with real mounts takes several seconds.
Idempotency keys and the wall clock are not seeded, but every failure so far has replayed from its seed.

## Results for the mount

| Code | Schedules that broke a rule | Current saves with a conflict copy |
| --- | --- | --- |
| The rules of fd01d72 | 178 of 1,000: 176 lost an edit, 2 were refused | 304 of 7,619 (4.0%), up to each first violation |
| [Evidence and lineage](mount-evidence.md), first version | 3 of 600, and after one fix 7 of 2,000 | 864 of 15,995 (5.4%) |
| The same, final | 0 of 5,000, with 3,955 outages | 2,268 of 39,941 (5.7%) |

The generator gained `mv job old; cp -r ~/job job` after the first row. Half of the documents are opaque, and their users often read two versions, so these
shares are far above an office's. In the last run, 2,021 of 28,165 other saves replaced an edit that the user had read, which the invariant allows.

## What went wrong

- The first run passed with no save at all: every lookup in the root failed, which was a real regression of that hour. A schedule now fails unless its
  documents are created.
- The checker first counted a user's own save as having had the file, before it judged that save.
- `TurnIsSaved` first covered any buffer with the drive's bytes. A colleague's stale directory can bring old bytes back, and a user who has not read that
  revert is not taking a turn. The rule now covers a buffer only if the file has had no other content since. That is why the 2 refusals of the first row may be no faults.
- A lease read only the boot clock, so on the paused clock it was never renewed. It now takes the larger age by both clocks.
