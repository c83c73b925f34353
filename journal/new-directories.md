# New directories, renames and file sets

## Problem

Each missing directory cost a commit before the file's. The 6% of an office's saves that go into a new directory set its p99. A rename took
5 round trips: a read of both logs, receipts, and two classic commits. docs/fast-commits.md has today's rules.

## Round trips

The figures for now are from the simulated network, rounded, and `crates/sim/src/scenarios/round_trips.rs` asserts them. The others are counted from the code.

| Call | Classic | Fast votes alone | Now |
| --- | --- | --- | --- |
| Save below `n` missing directories | 2 + 2`n` | 1 + `n` | 1, for up to 32 |
| Rename a file | 5 | 4 | 2 |
| Small file set | 5 | 3 | 2 |

For a rename, building on the writer's own heads gains one round trip, and collecting the receipts beside the intent another.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| The encoding of a parent intent | A transaction whose ID is the parent's hash; a new kind of record | The new kind. A version with a transaction is treated as a move for good: it is pushed to every watching laptop, and makes retries read the history. In memory both kinds are one `Intent`, so the gate, history and collection needed few changes. |
| Cycles of intents from a modified writer | A hash over the whole chain; a depth that must fall | The depth. With a chain hash, a later head that only repeats the entry could not prove the outcome. |
| Who waits for the parents | The commit; its caller | The caller. The commit would have asked a quorum about records that the same peer was about to certify. |
| An abort that leads to another file key | An error that asks for a retry; staging the body again | Staging it again, from the local chunks. Otherwise a save right after a colleague's directory move would fail, which it did not before. |
| A rename's content | Held by the voters; receipts beside the intent | Receipts. The source's tombstone does not depend on them, no bytes move, and the size has no limit. |
| When the writer settles an intent | At once; after 1 s | After 1 s, and only if the log has not moved on. An immediate no-op takes the slot that the writer's next save needs, as in consecutive commits of a database. |

## Failures

Three readers of a head ignored its intent, which the longer delay and the parent intents exposed:

- Collection kept a renamed file's content at its source for good if the writer crashed before the no-op. One of 2,828 schedules showed it.
  Servers now settle every intent that is left.
- The length check of a directory move missed entries that were still intents, and allowed a path above the limit. An existing test caught it.
- A lease's renewal named the version before a file set that had just been saved. That one was found by reading.

Each of the 13 mutations of these rules and of the roster lease was detected, by a scripted scenario or within 20 schedules.
