# Nothing waits for another scope

**Problem.** Readiness, quorum syncs, a laptop's catch-up, event streams, pins and the catalog each waited for *all* shards. With homes at 20 slow sites one is usually
unreachable, and a cut-off site reaches no hash shard. A prototype showed it: one unreachable home kept restarted peers at other sites from `ready`.

**Invariant.** A call, a stream or a background task that concerns one scope completes if that scope has a quorum. [The design](../docs/design/scopes.md) has the rules.

## Gossip

| Option | Verdict |
| --- | --- |
| The prototype: one round for all shards with a live quorum, and a session that counts as synced once any scope is | Rejected by reasoning. A home that is live but stalled delays each round by 5 s. A laptop that changes servers also took a new session as continuous in a home that this session had not synced. |
| Sync a home only when a read needs it | Rejected. A laptop that has not read the home before an outage could then not read it `local`, although its server has every head. |
| One task, and one continuity, for each scope. Rounds draw their numbers from one counter. | Chosen. The old code became the case of one scope. A laptop's start still needs one number, and a synced or cut-off scope sends nothing. |

A stream of the whole drive that began without a home could get that home's changes as events when it is synced. But heads that the peer already had would give none, and those of an
empty disk would be old. So it ends, as after any gap. It first waits up to 2 s for homes with a live quorum, or each start would end it once for every slow site.

## Failing at once

| Option | Verdict |
| --- | --- |
| In each quorum round | Rejected: background loops rely on a failure taking its timeout, and a write would upload first. |
| Whenever a shard has no live quorum | Rejected: a laptop that reconnects would fail calls that succeed today. |
| When a shard has had no live quorum for 3 s *and another scope has one* | Chosen. The second condition shows that the view works, and leaves drives without homes as they were. |

## Path claims in a home

A fence with 2 of 5 acceptors down needed the roster. So homes make no claims, which costs a LAN round trip, or one more WAN round trip for a remote writer. Not built: a link and its
files share the home's shard, so a Prepare's quorum could attest by its own votes, without any fence.

## The catalog

Skipping an unreachable home's rows was not enough, by reasoning: a half-applied move there gives a directory two parents, and the subtree rows would keep the wrong one. So no row sums
across a volume's root, and a query adds the volumes. Stale totals of an omitted home were rejected, since they can be older than what the asking peer has shown.

## Failures

- The simulator found a server with an empty disk that answered for a directory of a volume which its roster lacked: it took that for one of a synced hash shard.
- A changed order of tasks made `cold_start_of_256_shards_finishes_beside_a_site_with_slow_uplinks` fail. The first guess was the new tasks. The cause was older: two loops each repeat the queries of
  256 shards every 5 s, and once the uplink's queue exceeds 5 s, no answer comes in time and the queue grows for good. 3 of 6 seeds were not ready after 120 s, and the others after 42 to 47 s.
  With a pause of 1 to 8 s after a round that mostly fails, 8 of 8 are ready after 27 to 41 s, on virtual time.
- Under overload, a save whose directory was created too slowly was refused as "moved". That timeout has its own error now.

## Not measured

The idle cost with 30 homes, and the load of many laptops' starts on slow sites. The tests have 9 homes, of which 3 are cut off.

## A lost wake-up

`cut_off_home_works_with_two_of_five_servers_down_and_after_restarts` failed in 4 of 7 runs: the first event stream of a wiped laptop was refused after 10 s. A dump at that
timeout showed all three sessions continuous, so the condition had become true without a notification. Waiters woke only if a session's cursor changed. The laptop's roster probably named the
home only after the reply that had synced it. They now also wake when a feed becomes continuous. My first guess, that a gap had ended the watcher, was wrong.
