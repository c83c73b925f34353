# Volumes and homes

**Problem.** A site whose uplink was down could not save, lock or hand a file to the next desk. With the uplink up, each save crossed it. No tuning changes that while every quorum is remote.

## Options

| Option | Assessment |
| --- | --- |
| Ownership that moves to the writer, as in WPaxos or Panzura | One remote edit would take a file from its site just before an outage. Not built. |
| Locks in a cloud service, as in Nasuni | It needs the WAN. Not built. |
| **A top-level directory with its own shard at one site** | Chosen. Records, leases and commits stay as they are, and a move is an ordinary handover. It slows remote writers and delays removals, so an admin must ask for it. |
| The same with one remote acceptor | In a prototype with 4 local acceptors and 1 remote, a power failure during the outage stopped the home, since a cold start waits for every acceptor. |

That prototype measured these medians for a save of 10 KB, three directories deep, with 10 servers on the WAN emulator. It predates path claims, which have since halved the first column.

| Writer's round trip, ms | Ordinary directory | Home |
| --- | --- | --- |
| 60 | 138 | 15 |
| 670 | 1,423 | 17 |

The product's first complete run of an outage scenario (debug build, 12 servers, 400 ms between the home and the other sites) had a median save of 0.06 round trips, and a read at another site after 0.64.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| What a directory's ID names | The shard, as in the prototype; the volume | The volume. One without a home then adds no consensus state. The cost is a lookup in the roster, and 16 bytes of ancestry in each entry. |
| State for each shard | Vectors of the largest size; a map under a lock; cells that are filled at first use | Cells. A lookup stays one index, and no reference ever moves. |
| A new home's first state | Acceptors whose boot IDs the record names start empty; a founding generation | The first leaves the home stuck if the power fails before they store anything, since that looks like wiped disks. The second is how a new drive starts, and needs no new rule. |
| Order of the row and the root entry | Either | The row, because the entry needs its number. Any writer derives the same root ID, so a crash in between needs no repair. |
| A save that races a deletion | A fence like the cutover; undoing the deletion | Undoing it, as for a removed directory. A fence would wait for the home. |
| Checkpoints | A record for each scope; one that lists the sealed scopes | One record, so 30 homes add none. |

## Failures and wrong guesses

- `volume set` refused a home as unreachable directly after the uplink's return, because liveness lags by seconds. It now waits for its timeout.
- The rebalancer plans nothing while it reaches no majority of all acceptors. With homes counted, cut-off sites would have stopped it. It counts those of the hash shards and the roster.
- Any epoch made all shards fence and renew. A home's epoch no longer does that to the hash shards, nor theirs to a home.
- We assumed that epochs cover a restore to a time before a volume. They did not, in two ways:
  - If the row is undone, its logs map to other shards and its number is used again. A peer that leaves the branch now removes those heads before it opens the store, and hands them over.
  - If the row survives on some peer, the home's acceptors have no state and looked wiped, so the home waited for ever. A disk now remembers the roster with which it was first used.

[Local epochs](local-epochs.md) has the cold start.
