# After repeated restores, servers had different histories of one file

At 7a0090e5, simulator seeds 751, 9647 and 16032 failed. Both of the first needed three restores.

| Seed | Violation | Cause |
| --- | --- | --- |
| 751 | A server dropped a head without reporting it as undone | A server that is no acceptor handed back slot 14. The backups of two older epochs had different records in slot 7, and each acceptor took that of its nearest source. One that had the undone record found its own old head there. |
| 9647 | A catalog and a history ordered the same versions differently | All acceptors agreed, on an undone version 2 in place of a lost one. The catalog had seen the lost one as a head. No head of its server was undone, so nothing reset it. |
| 16032 | A call did not return within 120 s | [Unrelated](#a-file-set-waited-once-for-each-part). |

**Invariant.** Within an epoch, all peers read the same entry as each version, and so do the catalogs. The simulator now compares the histories that peers read. With only that check
added, 751 failed by it, 9647 did not, and 1 of 3,000 new schedules did.

**Wrong guesses.** The first was that an acceptor keeps its *own* older rows. It prefers any other state's, and the order of those was the fault. The second was that 9647 had the same cause.

## Options

| Option | Result |
| --- | --- |
| Take only records that a hash links to the head | Rejected by reasoning: a backup, a cold start and a handed-back head would lose the whole history of each changed file. |
| Each record names its last ancestor in every epoch | Rejected: it changes the signed format, and earlier records have no such list. |
| Every acceptor takes the rows of the newest epoch that has the slot | Not enough. An acceptor whose head is kept has no gap, so its own rows stay. |
| A mark on each log with unproven rows, which a copy lists | Rejected: a table and a paged request, only to save time in a disaster. |
| Refetch each log that has a gap | Rejected: a busy file has short-lived gaps at any power loss. |
| **One acceptor rebuilds the history, and each server stores the last epoch that did** | Chosen. The others copy it, and fetch everything again if their value differs. |

**Cost.** An ordinary cold start sends no further message. An acceptor with an older or empty disk now copies another's state instead of merging, about 100 ms and 3 round trips later (estimated).
A rebuild resets the shard's logs in every catalog. A server that returns after it drops old versions that only it had, as one did before whose generation had retired.

## What more restores showed

The change gave 751 and 9647 other schedules, so their passing proves nothing. `scenarios/repeated_restores.rs` has the cases, with a mutation for each rule.
In 30% of the restore schedules, most faults are now restores. The first 4,000 with the rule above had 6 failures:

| Failures | Cause | Rule |
| --- | --- | --- |
| 3 | A rebuild took a record that the head contradicts. Its version number was then in the history twice. | A record fills a gap only if it may precede the next one, and follow the previous one. |
| 2 | Backups of different instants kept the deletion of a move, and lacked the version that it names. The reader waited for that version for good, and with it every catalog. | A version above a quorum's head, with no vote or intent for it, is omitted like a lost one. |
| 1 | Without any restore, an acceptor that had missed an epoch reported a head as undone. The epoch had probably inherited it as votes, and not completed them: a scenario of that gives the same violation. | The successor of the epoch's head is looked up, which waits for such votes. |

One seed of each kind was traced, and two of the first. The next 6,000 had 2 failures, both of the simulator:

- A dropped head was rightly in the history, and collected before the final check. Peers now read the history when they drop a head.
- A drain among many restores left [two branches that need an admin](two-roster-branches.md). The schedules with many restores drain no server, like those that collect records.

The first scenarios for the copy passed also without the rule: an acceptor whose generation has retired fetches every record again anyway. They now hold the handover open.
The one for a single rebuilder passed without its rule twice more, because the older acceptor copied the previous epoch before the next began.

## A tie between roster branches

A further 6,000 schedules had 1 failure. With 4 servers, 2 got disks of an undone roster branch, and that branch won the tie: its first record after the fork was the later one.
The other branch had been restored and extended since, and its saves were undone. A tie now compares the ballots of the branches' *last* records.
Ballot counters follow the clocks, so this only improves a choice that [no disk decides](two-roster-branches.md). The saves of the losing branch are saved again.

## A file set waited once for each part

The call of seed 16032 was a file set on a removed server that had never synced. Record collection, which the known issue blamed, had no part in it.
Each part's prediction of its head waited for the whole timeout, and ignored the error. So 2 parts and the commit took 3 timeouts of 40 s, and 20 parts took 210 s with a timeout of 10 s.

After one lookup is unavailable, the other parts now make none. Failing the call at once was rejected: behind a full uplink the lookup can time out, and the commit still succeed. So a refusal can take 2 timeouts.
