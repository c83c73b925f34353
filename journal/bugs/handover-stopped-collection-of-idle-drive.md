# After a handover, an idle drive's new acceptors never collected their records

At 61e38778, simulator seed 984 failed: a catalog listed versions 2 to 4 of one file that the history omitted, and omitted versions 1 and 2 of another. It was the only failure of 20,000.

**Cause.** Checkpoints end after 7 without a new record, since every stamp is then due. But a new acceptor stamps the records that it has copied anew.
Here a handover completed just before the seventh. So the acceptors kept different old records until the next save, and each peer's answer depended on whom it asked. No retained version was lost.

**Wrong guess.** The failure was first attributed to [repeated restores](histories-after-repeated-restores.md). The schedule has no restore.

**Invariant.** Checkpoints continue until the stamps of the newest generation's acceptors are due. A completed handover now resets the idle count, as a new record does.

| Option | Result |
| --- | --- |
| Copy the stamps with the records | Rejected: another server could then shorten a record's lifetime. |
| Never end the checkpoints | Rejected: an idle drive's roster would grow without bound. |
| **Count from the last record or handover** | Chosen. An idle drive gets at most 7 more roster records for each handover. |

Seed 984 has the same decisions up to the last checkpoint of the failing run, and then passes. `scenarios/collection.rs` has the case.
