# Repair and garbage collection

## Who repairs

| Option | Finds total loss | State | Chosen |
| --- | --- | --- | --- |
| One acceptor for each shard walks the history and polls holders | Yes | Where repair put each copy; lost when that role moves | No |
| Commit a record for each change of holders | Yes | None, but old versions have no head to carry it, and a lost server means a commit for each of its files | No |
| Each holder watches its co-holders | No, but nothing could be done then | One row for each hold that differs from its head | Yes |

Only the third was built. A holder's boot ID is in its receipt, so a pass sends no message until a co-holder restarts.
Readers find moved copies by asking all servers once the recorded holders are gone. The cost: each of the 3 holders
asks for the same confirmation, and a version that lost all its holders shows in a read, not in `status`.

## How an unused receipt is fenced

The plan bound each receipt to a ballot. That puts a round trip between promise and Accept in every retry, and
keeps receipts from starting before the ballot exists. The first code instead reused receipts for 2 s by the writer's
monotonic clock. That was wrong once collection existed: a suspended laptop's clock stops, so it could commit a
receipt whose tree had been collected. This was found by reasoning, before collection was written.

Now a receipt is valid only in the slot after the head that the writer knew when it asked (`8f8c8d7`). It needs no
format change, and a slot that any other write decides fences it for free. It costs a laptop one LAN lookup before
each save, and one more round trip when the predicted head is stale. The fence was later widened to two slots: see
[direct-votes.md](direct-votes.md).

## Evidence and gaps

`tests/drive/repair.rs` runs real peers with their caches off: all 6 servers wiped two at a time; 4 of 9 servers gone for
good, then 2 more killed; and 20 overwrites at 1 s of retention, after which each server stores less than 2 versions.

- The simulator does not run this crate.
- A small save asks 5 servers and needs 3. The 2 spare copies stay until the version expires, so small files can take
  5/3 of the planned disk.
- A hold that no version names costs one search of the file's whole history.
- A sweep keeps the IDs of all of a server's objects in memory: 32 bytes each, plus the hash table.

## Copies restarted the retention period

A fault run with a retention of 10 s left holds of two expired versions on all 6 servers, and `under_replicated` for as
long as it was watched. The versions were being copied off a draining server while their other holders released them.

| Cause | Fix |
| --- | --- |
| Each copy attempt drew a new nonce, which reset the hold's idle time. Servers that asked each other every 5 s never expired. | A new nonce resets only the fence, unless no version names the tree. |
| A failed copy left a hold without the sender's idle time. | The review is stored before the copy. |
| The idle time was cut to the receiver's uptime, so a replacement server kept each old version for a whole new period. | A new uptime clock starts at 100 years. |
| A superseded tree with a stripe that no server holds counted as a deficit that nothing could repair. | It is not counted. Copies are still requested. |

`failed_copy_does_not_restart_the_retention_period` is the regression test.

## Status reported a finished repair too early

`servers_that_stay_away_are_replaced_as_holders` failed on a busy machine: 1 of 12 and 4 of 30 concurrent runs. A file had one live
replica although no server showed `under_replicated` or `checking_replicas`. The first guesses, a lost hold and a wrong review, were
refuted by the stored tables. Printing each status showed the cause: the surviving holder had not yet noticed that the other two
had stopped, 7 s after they did, while all other servers had noticed and had repaired their own trees. Liveness is partly second
hand, so servers differ by seconds. The test followed the documented procedure, so the procedure was unsafe.

| Option | Verdict |
| --- | --- |
| Make the test wait until each server names the stopped ones | Rejected: an operator would still be misled. |
| Ask all servers in each `status` call | Not built. Clients poll `status`, and a geostationary round trip would delay it. |
| After a pass, poll the other servers until each has made a pass with the same live servers | Chosen. It costs about one request for each pair of servers and change. |

With it, 90 of 90 concurrent runs of the unchanged test passed. Regression test:
`status_shows_a_problem_until_every_server_has_counted_after_a_failure`.
