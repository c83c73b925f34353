# A complete pin was unreadable offline, or went backward

**Found by** model-run testing with recorded histories (K134), and by a model-run check of the promises (K256).

## After two saves by rename

`plan.tmp` was renamed over `plan.dwg`, the pin became complete, and `plan.tmp` was saved again. Offline, `plan.dwg` gave 503.

**Cause.** The pin kept the source of a move as a fallback, for programs that rename a file to a backup name and write it anew. That deferred the destination, whose earlier version the pin had already replaced. So it had neither state whole.

**The invariant.** A pin defers a move only while it has the whole state before it. `record_pinned` now ends the source's fallback if the destination had a name before. If it had none, a listing still shows the earlier state, and a read of the destination by name gets its pinned version.

| Option | Result |
| --- | --- |
| Tell a temporary name from a backup name | Both histories are the same: one name is created and moved onto the other, repeatedly. Only names or times differ. |
| Show the old source beside the new destination | Rejected on paper: it breaks the promise of whole moves. |
| Keep the destination's earlier content too | Rejected on paper: a pin that was complete with the new `plan.dwg` would serve the old one, and each pinned file could have two trees. |

**Cost.** If a program renames a file over its *existing* backup copy, and the link is lost before the new file arrives, the content is readable offline only under the backup's name. Before, the original name was readable and the backup was not.

**Test.** `pinned_file_stays_readable_if_the_source_of_its_last_move_is_saved_again`.

## After record collection

A laptop whose pin lagged behind a collected file set served the old version after the new one, once it had restarted.

**Cause.** To drop a fallback, the crossing of the horizon deleted the log's read watermark and pinned entry. The pin took the entry for lost, and fetched it again with no bound left.

**The invariant.** Only an undo lowers a read watermark, and an eviction replaces it by a floor. The crossing now raises the read watermark and the delivered version (`end_fallbacks`). The remaining callers of `forget_log` are those two. It costs nothing.

**Test.** `pin_does_not_return_to_a_version_before_a_collected_set_that_a_client_has_seen`. A form that only restarted and read passed without the fix at about 50 restart times, since the window is one checkpoint. So it checks the read watermark too.

## After a crash of all peers (K256)

A pinned read gave `catching_up` just after all peers had crashed, in a workload that swaps directories. That run was not repeated, so its cause is inferred.

**A wrong guess** was that the pin had reported a state that was not synced. The generated traces cut the power at the moment of completion, and every file was readable.

**What did show it.** A previous tree answered only while no server was live. After a crash of all peers, servers are live before they have a quorum. The read then went to the new directory, and failed. Now the tree also answers until the peer has caught up.
It ends with the first reply that shows a later state, so no read goes backward.

**Test.** `previous_tree_answers_while_the_servers_have_no_quorum_after_a_crash`.
