# After a restore of most servers, the source of a recent move could never be read or written

**Found by** model-run independent testing.

**Symptom.** 5 of 6 servers were restored from backups, within seconds of moves whose destinations were then saved twice. 4 of 24 sources gave 503 for good, also to `put --force`.

**Cause.** The sixth server handed back the source's intent and the destination's head. The deciding record was in a [gap](restore-leaves-history-gaps.md).

**Fix.** Once that record is proven lost, the peer asks every server for the outcome that it has stored. One that knows of the commit suffices. If all reply and none does, the intent is aborted.

| Option | Why not |
| --- | --- |
| Always abort, as after `recover` | The server that was not restored has shown the move. It would go on hiding the source, while the others list it. |
| Infer the commit from the destination's `previous_part_version` | Another move may have made that version, and the source would be deleted. |

**Cost.** A new method, `READ_OUTCOME`. Such a path stays blocked while a server that may know the outcome is down or runs an earlier release.

**Not covered.** A server that was itself behind can hand back a primary without its intent, or an intent without the slot before its deciding slot. By reading, those paths still give 503; no script has shown it.

**Test.** `intent_whose_deciding_record_a_restore_has_lost_has_the_outcome_that_a_server_knows`.
