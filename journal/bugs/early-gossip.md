# Bugs found in gossip and the readiness gate

| Found by | Symptom | Cause | Fix | Regression test |
| --- | --- | --- | --- | --- |
| Random faults on real peers, `field` profile, seed 17 | Just after a partition, a server showed the target of a move, and a 404 without a version for its source. | The gate required the other parts of a transaction, but not the directories above them. The source's directory had been created during the partition. | The gate fetches, or waits for, every ancestor of every part. | `part_waits_for_the_directories_of_the_other` |
| Simulator | A wiped laptop showed version 2 after it had saved version 3. | An acknowledged write counted as proof that the head was current. The idempotent retry of an old write returns as soon as it finds its request ID. | Only a record that this peer certified, or a quorum read, is such proof. | `acknowledged_retry_of_an_old_write_proves_no_floor` |
| Simulator, 1 schedule in 20,000 | A connected laptop's stream skipped a version. | The gap before a change was measured from what the pushing server had known, and that server was ahead of the one that had fed the stream. | The gap starts at the last version that a running stream received. | `server_that_is_ahead_of_the_stream_causes_no_gap` |
| Simulator | A laptop never caught up although it could reach synced servers. | Its only server was cut off or removed, and reported all others as dead. | After 10 s without a synced server, the laptop ignores that view and tries others. | `laptop_looks_beyond_a_server_that_cannot_sync` |
| Simulator | A peer showed one part of a file set, and then no version of another. | The gate skipped the other parts for any version at or below the floor. But a lease's reply raises the floor without the gate, and an event may show a version below it. | The gate records which transactions have passed. A read waits for a head that reaches the floor. | `part_that_a_reply_named_still_needs_the_other` |
| Simulator | A moved file stayed unavailable for ever. | The first fix above waited for the source's directory, which no log has once it is removed and another directory takes its name. | A directory that a quorum sync does not find has no path on any peer, and blocks nothing. | `part_in_a_directory_that_no_log_has_blocks_nothing` |
| Reading the code | A peer that had missed pushes showed a later version of one part of a move or file set, and another part as it was before. | Only the part itself named its transaction. | Each version links to the file's previous part; see [gossip.md](../gossip.md#versions-after-a-transaction). | `later_version_of_one_part_needs_the_other` |
| Simulator, after its event rule was made strict | The event of a part was lost when a later version passed first. | The part waited for another part's content, and the later version dropped it. | The later version proves that all parts are known, so the part's event goes first. | `later_version_does_not_skip_the_event_of_a_blocked_transaction` |
| Reading the code | A stream went on with a gap when the skipped versions could not be fetched for 60 s, or were more than 1,000. | Deliberate, but against the documentation. | The stream ends. | `stream_ends_when_skipped_versions_cannot_be_fetched` |
| Simulator with the strict event rules, 1 schedule in 3,000 | A laptop's stream lost a version when its servers changed. | A new session counted as continuous once an old one was drained. But the new server had the version before its session began, and the old one did not have it yet. | The old server first runs a quorum sync. Until then the new session's changes are held. | `new_session_does_not_hide_a_version_that_the_old_one_lacks` |
| Simulator, 2 in 14,000 schedules of the `events` profile | A laptop's second stream skipped a version. | One server still had the tree of the first stream, so the laptop announced it to none. The other server's poll without a tree then counted as continuous. | A tree is announced if any session lacks it. | `reopened_stream_reaches_a_server_that_had_dropped_its_tree` |
| Simulator, `events` profile | A stream that began between an intent and its primary never got that part, whose writer left it unsettled. | Only a head that was the first proof of the outcome named the intents. The proof can also come from the history. | The primary's head always names them, and so does the event of a superseded part. | `intent_from_before_the_stream_gets_its_event_although_the_primary_head_was_skipped` |
| Random faults on real peers, seed 2003, `--retention 20s` | A wiped and cut-off server left an old file out of a listing. | The file had once been the target of a move whose source had not arrived, and a missing floor counted as "never shown". | A name with later versions is hidden only if its log was known to be empty in this start. | `crates/sim/src/scenarios/namespace.rs` |

## A pin served half of a file set

A simulated schedule with a slow site (seed 20461 of a patched build) read the content of one part of a file set, and then got the other part's older
pinned version from an `offline` read. A read of the attributes had shown the set, so the pin fetched its parts one by one. A delivery ended the fallback of
the other parts only if it was newer than the file's own pinned version, which it no longer was. Now every delivery ends it. Regression test:
`read_of_a_part_or_a_later_version_ends_the_fallback_of_the_other_part`.

The same held for a later version that is no part itself, pinned or not, because the search for earlier parts began at the pinned version. It now begins after
the last part that a delivery has covered, which is stored for each file that was ever part of a transaction.

## A complete pin lacked a file

In 1 of 1,573,630 schedules (seed 2194692 at f59f50c), a pin began while the new name of a move was on its peer and the other part was not. Listings hide such
a name, and its head was older than the pin's subscription, so no event followed. The pin's own listing now includes it as unavailable, and the pin checks it again.
Regression test: `new_name_of_a_partial_transaction_is_listed_only_for_a_pin`.

## A listing omitted an acknowledged move

In 1 of 1,729,472 schedules (seed 4304137), a laptop acknowledged a move and crashed. After its restart it had the new name's record, but neither the other part nor
a read watermark. Listings took every version 1 without a read watermark for a name that was never returned, and hid it. Now a name without a read watermark is hidden only
if the peer saw it absent in this start, as was already the rule for later versions. Otherwise it is listed as unavailable.
Regression test: `name_of_a_partial_transaction_is_listed_unless_it_is_known_to_be_new`. The test for pins above had relied on the old rule, so it now lists the directory first.
