# A partial restore omitted versions that were saved just before the backup

**Symptom.** 8 of 9 servers stopped for a backup just after 24 saves. Two more versions followed, and the 8 were restored. The ninth
handed back version 3, and version 1 of 7 to 10 files was in no history. With 5 s between the saves and the backup, all were there.

**Invariant.** A restore from backups of one instant keeps each earlier save from which the new head descends (`BackupsKeepSaves`).

**Cause.** A save succeeds before the history shows it, in two ways. Both rely on a later step, which a handed-back head skips.

| State in the backups | The step that was skipped | Fix |
| --- | --- | --- |
| A parent intent, or a part of a transaction, is the head. | Only the next record shows that an intent is a version, and that record was lost. | An acceptor returns the intents that precede a gap. Before a reader omits a version, it reads their outcomes from the primary logs. |
| The record has only votes. | The epoch's merge kept only votes that follow the merged head. | Votes below that head become history rows. |

**The first guess** was that the votes were the cause. With that fix the script failed as before: its backups had no votes at all, and every omitted
version was an intent. The first fix for intents failed too, because an `Intent` that is encoded without its record loses its parent link.

## Which votes count

| Option | Result |
| --- | --- |
| Only a record that the next one names by its hash | Rejected: the next record is usually lost too. |
| Only a certificate's number of votes at one ballot | Rejected: a completion replaces some votes by a higher ballot, and a cold start may omit a voter. |
| The vote that Paxos would recover | Rejected: one classic vote would show a refused save as a version, although the other four states disprove it. |
| That vote, if its voters and the acceptors without a state of that epoch could be a certificate, and no adjacent record contradicts it | Chosen. |

What remains is inherent. With 2 classic votes and one omitted acceptor, the states are the same whether that acceptor voted or another record
won the slot afterwards. The drive then keeps the record, because it may be a confirmed save.

**Tests.** `scenarios/backups.rs` has one scenario for each row, with a mutation each. The restore schedules check the invariant too.
