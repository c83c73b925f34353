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

## Appends that did not finish at a retention of 1 s

Seeds 2892767, 3217005 and 3543114 failed `Recovery` at 5108b00, while collectors kept deciding no-ops in the file's log. The guess
was that the no-ops void the append's receipts. That was half of one cause, and wrong for the first seed.

**A livelock after a key rotation** (3217005 and 3543114). The append had to encrypt the whole file again, which took 9 to 15 s on
these links. A build was valid for one head slot, so a no-op discarded not just its receipts but its tree. The next build drew new keys.
The holders kept the abandoned tree for 10 s and then filled two slots to release it, which voided that build, and so on. The time of
a build does not count toward the timeout, so the call went on. With the default retention the same needs a build of about an hour.

| Option | Verdict |
| --- | --- |
| Keep abandoned uploads for longer | Rejected: it only moves the threshold. |
| Let receipts outlive no-ops | Rejected: the no-ops are the fence that makes a release safe. |
| Have collectors yield to a writer | Rejected: it needs a new message, and a stuck writer would stop collection. |
| Keep the tree if only the slot has changed, and ask for new receipts | Chosen. Such an attempt takes a round trip. The receipt rules are unchanged. |

**A wait for an unused tree** (2892767). A fast proposal was decided at 10.5 s, after its writer had left the queue. A second attempt
found the record at 13.4 s, and then waited for the receipts of its own speculative tree, which no record named. The holders could not
complete that tree, so the wait failed at 73.9 s. By then the decided version had been collected too, so the request for its receipts failed at 111 s,
and the client's retry began again. The no-ops only released what these requests left behind. Now a commit waits for its own receipts only if
it built for the record's slot. The same call succeeds at 36.6 s, after a fault has dropped one confirmation for its whole timeout.

| Check | Before | After |
| --- | --- | --- |
| `append_after_a_rotation_finishes_although_no_ops_are_decided_faster_than_its_upload` | Unfinished after 30 no-ops | Passes |
| `retry_of_a_decided_append_does_not_wait_for_its_unused_tree` | 40.6 s | Under 1 s |
| The three seeds, each identical until the fixed step | Fail | Pass |
| 57,440 schedules from seed 5,000,000; 1 in 13 draws the collection profile | Not run | 0 failed |

The first version of the first test passed without the fix: its upload took 3 s, and the exclusive period, which doubles up to 5 s, came to
cover that. The random schedules show no regression, but are too few to show the fix: these failures were 3 in 1.7 million.

Still open:

- A move or an attribute change after a rotation encrypts the file in each attempt, so by the code it can enter the same livelock. No seed has shown it.
- A retry that finds a fast record whose content is already collected gets no receipts, and ends as `outcome_unknown` each time. To report
  success, the writer would need proof that the version has expired. That changes P1, and was not built.
- Seed 3213632 still fails, without a livelock. One append encrypted a file of over 4 MiB again for each new base that another writer
  committed, and took over 100 s. The queue behind it then drained at 1.4 s for each append. Once the base has the new key, only the
  body would need new keys. That touches P5, and was not built.
- Seed 2261872 still fails. Hundreds of appends with retries compete for one log, which decides a write about every 2.5 s on these links. It was
  not analysed further.
