# The roster lease and renewals

## Problem

A fast commit sends a manifest without reading a quorum first, so a writer that has missed a removal would send it under the removed
member's key. And an acceptor casts fast votes only in a generation that names its boot ID, which no new drive and no restarted server
had. Until both were solved, no commit was fast. docs/fast-commits.md has the rules.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| How a server confirms its key | A new request; the existing read of the roster log | The read. It returns the undecided votes, has the incarnation check, and brings the acceptor's roster. The acceptor needed no new code. |
| The second server of a laptop that polls one | A second session; an answer that the site's server relays and the other signs; a small request of the laptop's own | The request. A second session repeats every change on the slow link. Relayed calls are authenticated end to end already, so a signed format would add nothing. At a round trip of 650 ms it takes at most 15 requests a minute in the simulated network, and the lease has no gap. Other laptops send nothing more. |
| The roster log's own shard | Renewed like the others; never | Never. It has no fast commits, and its handover would delay all others. |
| A renewal while an acceptor is unreachable | At once; after a minute | After a minute. That acceptor needs a catch-up in the new generation, so a renewal during a short partition would lower the fault tolerance for the sake of speed. |
| The bound on a restart loop | A global rate; a count in memory; a count derived from the roster; a stored count for each server | The stored count. A global rate lets one server use up the others' share. A count in memory fails when the restarting server is the one that proposes. The roster has no times, so a count from it could never decay. |
| Readiness | Independent of fast commits; dependent for good; a wait of at most 5 s, once | The bounded wait. A benchmark or script that starts at `ready` gets one round trip, and no fault can keep a peer from becoming ready. |

## Failures

- The first version compared the roster with liveness, and then named the boot IDs that the servers reported. While liveness lagged behind
  a restart, it committed the same boot IDs again and again: in one simulated schedule a generation every 14 ms. The limiter counts new
  boot IDs, so it saw nothing. No rule of the checker covers that; it showed in the trace of another failure. A renewal that names nothing
  new is now dropped.
- Lease rounds began at the start, and made a server without any reply exceed its budget of requests. They now begin once the roster is settled.
- The simulated suspend stopped the monotonic clock, which the product's does not. It now stops only timers. The old behaviour is the
  `Freeze` fault, a paused virtual machine, and it is what the wall-clock check is for.

## The saves just after a removal

A lease covered only its own key version. So after a rotation every commit was classic until the servers had confirmed the new key and told the laptops. In the simulator, with a save every half round trip,
7 saves took more than one round trip. But the lease says that no rotation away from its key was decided when its round began. Every later rotation is decided later still, and returns 9 s after that,
so the lease covers all later keys. Now 2 saves are slower: one by half a round trip, and the one whose proposal had the old key. That takes 4, because it closes its slot, waits for the cutover and is encrypted again.

## Cost

A call that rotates the key takes 9 s, where the cutover alone took under 1 s. A restart every 20 s, 30 times, adds 11 generations to each shard.
