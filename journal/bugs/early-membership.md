# Bugs in membership that tests found

| Symptom | Cause | Fix | Regression test |
| --- | --- | --- | --- |
| A removed laptop answered `unavailable`, and its status advised restarting every server. | Servers closed its connections before it had the record of its removal. | After such a close it fetches the records up to its removal as a guest. | `consecutive_rotations_fail_no_save_of_a_remaining_member` |
| A save right after `member set-role NAME writer` returned was `forbidden`. | The peer refused by its local roster, which the change had not reached. | A reader asks a quorum for the roster before it refuses. | `drive_grows_from_one_peer_and_survives_the_loss_of_state` |

## Two crashes at the end of a handover left a shard without a quorum

**Symptom.** Simulator seed 2966824 at 5108b00 violated `Recovery`: with servers 5 and 6 down, no save succeeded in 120 s. Nothing was lost.

**Cause.** Generation 2 of shard 0 named the boot IDs of its acceptors 0, 2, 3, 5 and 6, so all were caught up and needed only the
previous generation's state.

| Time | Event |
| --- | --- |
| 4.72 s | 5 and 6 crash. They are acceptor 2's sources, and its confirmation waits for them. |
| 6.75 s | The handover is marked complete, because a quorum had been ready. The old generation is retired. |
| 24.73 s | The confirmation times out. Acceptor 2 falls back to a full catch-up, which needs 3 *other* acceptors. Only 0 and 3 are up. |

A catch-up needs that quorum to recover promises and votes that the acceptor may have forgotten. This one had forgotten nothing.
b569637 had met the same fault and added a wait of 2 s for stragglers, which only made it rarer.

**Fix.** A caught-up acceptor that has missed the handover merges the state of one ready acceptor (`inherit_state`). A ready acceptor has
the state of a quorum of the previous generation, and a catch-up already took `has_previous_state` from any single source. The merge
and its confirmation of the source's incarnation are unchanged. The new path never sets `is_caught_up`, so a restarted acceptor still
needs its quorum or a cold start. No message or stored format changes.

**Rejected options.** None was built.

| Option | Why not |
| --- | --- |
| A longer wait for stragglers, or a second check of the quorum before the completion | The crashes can follow any check. |
| Complete a handover only when all acceptors are ready | One absent acceptor would block the next replacement, including its own. |
| Keep the old generation's state after the completion | It needs another record to end that, and rules for three live generations. |
| Count the acceptor itself toward a catch-up's quorum | It needs 2 sources where 1 suffices, and puts an exception into the rule for old and empty disks. |

**Results.** The seed passes, and saves at 25.1 s.

| Test in `paxos/tests/handovers.rs` | Fails |
| --- | --- |
| `acceptors_that_missed_the_handover_inherit_the_state_from_the_only_ready_one` | Without the fix |
| `acceptors_that_missed_the_handover_inherit_nothing_from_each_other_or_from_an_empty_disk` | If the source need not have the previous state |

| Schedules, the last two rows with temporary patches | Count | Completions of `inherit_state` | Failures |
| --- | --- | --- | --- |
| All profiles, seeds from 0 | 12,474 | Not counted | 0 |
| Only the replacement profile, seeds from 0 | 11,796 | 434 | 0 |
| The same without the wait for stragglers, seeds from 100,000 | 11,031 | 4,533 | 0 |

**Remaining.** The seed's saves still wait 20 s, the `BATCH_TIMEOUT` of the request to a crashed source. Ending a transfer when its
generation is retired would cut that to about 2 s here, but needs a merge that is safe to cancel at every step, which was not checked. An acceptor
whose boot ID the record does not name still needs a full catch-up, as the [limits](../../docs/design/protocol.md#limits) say.
