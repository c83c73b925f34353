# Collecting records

Each overwrite left about 3.6 KB on its acceptors for ever, which is 5.7 TB a year at 50 writes a second. [The design](../docs/design/collection.md) has the rules
that now delete those records, and [the bug's page](bugs/k58-records-are-not-collected.md) the bytes that remain.

## Options

| Option | Verdict |
| --- | --- |
| Each acceptor deletes by its own clock | A reader cannot tell a collected record from a gap, and one fast clock breaks the rule that a quorum has every request ID. |
| A decided horizon in each log, for which each voter checks its own clock | The others must be able to complete a minority's vote. A new acceptor would block that slot for a retention period. |
| A horizon in each log with the signatures of 3 witnesses | Prototyped and dropped, see below. It costs one no-op for each changed file and lifetime. |
| One horizon for each scope, and a checkpoint that renews every shard | A record's generation then proves its age. But each checkpoint adds 256 generations to the roster, which is never collected. Only modelled. |
| One horizon for each scope, and stamps on each acceptor (built) | A stamp followed by a quorum read of the roster proves the same. A checkpoint is one small record, and a save writes nothing more. |
| Withdraw a whole transaction's floors when one part is collected | A collected part no longer names the others. |

The idempotency keys of writes now last for `retention`: bounded storage cannot recognize unboundedly many. The least lifetime is 30 s, so that a drive with a short
retention still survives a retry.

## The dropped prototype

It failed 25 of 28,147 schedules, all among the 1 in 14 that lasted several lifetimes.

- **An append applied twice.** The guard against a lost request ID covered one commit, but a small append has several and can be forwarded. The guess that its deadline
  covers that was wrong: a timeout may exceed the lifetime. Now all commits of a call share one `Departure`.
- **A file set was shown in part.** A link to a collected part counted as satisfied, so nothing raised the floors of the other parts. With a horizon in each log, no peer can
  know which floors to drop. A separate model of five logs reproduced that in 31,010 of 200,000 schedules, and in none with one horizon, a seal, and a sync after it.
- Three schedules did not recover, and were never analysed.

## Results

| Test, all simulated | Result |
| --- | --- |
| The profiles `records` and `collected parts`, with a lifetime of 1 to 3 s | None of 3,049 schedules failed. They read 3,925 histories with collected versions. |
| Restores with a lifetime of 1 s | 1 of 323, 7 of 328 and 1 of 374 failed in three successive builds, as below. |
| Constant overwrites and saves by rename for 6 periods of 20 s | The peak of the servers' rows in the last period is under 1.25 times that in the second. |

Each of these mutations was switched on by hand in one build, and ran for 130 to 300 schedules and in the scripted tests.

| Removed rule | Detected by |
| --- | --- |
| The lifetime; directories stay; unexpired content stays | `RecordsAreRetained` |
| A call that outlives the horizon has an unknown outcome | `RequestAppliesOnce` |
| A prefix deletes the rows in its gaps | `UndoneHeadsAreHandedOver`, in the 52nd schedule with restores |
| A collected link needs a crossing; that needs a sync; it drops fallbacks | `TransactionsAreAtomic` in one scenario. No seed did. |
| The seal settles intents | One unit test. No seed did, since acceptors settle intents within seconds anyway. |
| A stamp precedes the horizon; a gap stops the deletion; a collected intent must still be the head; a laptop that has crossed refuses lagging servers | Nothing. The model needs the last, in 7,651 of 200,000 schedules. |

## What failed

- **An undone save counted as kept (fixed).** A restored acceptor keeps its old rows in a gap until true records replace them. A collected prefix closed the gap without replacing
  them, and a lookup then found the undone head. A laptop neither saved its version again nor could read the file. The prefix now deletes the rows within its gaps.
- **The check that should have shown it had been relaxed** for collected versions. With the strict check, 6 of 328 schedules dropped an undone head silently: the prefix compared the
  first 16 bytes of two signatures, which the simulator's signer does not vary. It now compares hashes. The strict check stays. It would also fail for a record that a restore has left in the
  history below a lost one, and that is collected later. That has not been seen.
- **Two roster branches each kept a quorum** in 2 of 1,025 schedules, after a drain had changed one acceptor on one of them. That is a [limit of restores](../docs/design/epochs.md#limits).
  Whether checkpoints make it more frequent was not measured. Restore schedules that collect no longer drain servers.
- **A catalog still knew a move that the history showed as a deletion,** since the moved version was collected. Both are acceptable, and the check now allows that difference.

## Not done

- Collection is off by default, because nobody but its author has tested it, and no fault run of real processes has collected records.
- Tombstones are not reduced, and the roster log is not compacted.
- The summaries of history blocks, 4 bytes for each version on a holder that has searched them, are not deleted.
- A server that adopts the trees of a lost database reads a history from its first version, in pages, also where that is collected.
