# K152: an off-site version was dropped, and expiry observations outlasted a restore

**Found by** a model-run review of the code. Neither was seen on a fleet.

| Fault | Cause | Fix |
| --- | --- | --- |
| A holder that could not read the home's history did not store its version. Once that was superseded, a recovery skipped it although it had left. | The failure was only logged, and a pass reports only the newest version. | `store_off_site_versions` repeats it every 10 s while the server holds the tree. A replaced part is also stored in the batch of the next head. |
| A witness signed at once for a version whose number a restore had reused. | Observations have no epoch. | The batch that drops an undone head deletes the observations of its log. |

**Cost.** One read of the history every 10 s for each such version, while its home is cut off. The list of failures is in memory, so a restart forgets a superseded version that is no part of a transaction.

**Tests.** `version_that_was_saved_at_another_site_counts_although_its_history_was_unreadable`. The deletion of the observations has no test: the crate's test cluster did not finish a cold start without the witness.
