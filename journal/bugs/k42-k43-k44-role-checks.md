# What a modified or removed peer could do in 0.1.0

**Found by** model-run review of 0.1.0, partly in simulation. Each item was checked again against today's code, and none remains.

| Symptom in 0.1.0 | Today's rule | Test |
| --- | --- | --- |
| Methods ignored their sender, so a reader could block saves and fill disks | Each method declares its senders | `each_method_admits_exactly_its_declared_senders` calls every method as every role |
| Prepares exhausted the ballot counters | The limit rises only with time | `writer_cannot_exhaust_the_ballot_counters` |
| A copy request shortened the retention | Only servers send it, and it shortens nothing | `copy_request_cannot_shorten_the_retention_of_a_reference` |
| A removed founder's key certified any file | Current acceptors must pass such a head on | `head_of_a_retired_sole_acceptor_spreads_only_if_the_current_acceptors_have_it` |
| A server made itself the only acceptor | A set may not shrink | `server_cannot_make_itself_a_quorum` |
| A no-op undid half of a move | Acceptors read the outcome themselves | `writer_cannot_undo_a_part_of_a_committed_transaction` |
| A member with a server kept access while it drained | A first rotation locks the member out | `member_is_locked_out_while_its_server_drains` |
| A stolen server kept access while it drained | `--lost` rotates without its replicas | `lost_server_does_not_wait_for_the_replicas_of_another_removal` |
| A removed member's lease blocked a file | It ends with the removal | `removal_or_demotion_ends_the_members_lease` |
| Decoding multiplied memory by 32 | Decoding has a budget | `message_that_expands_in_memory_is_refused` |
| Idle guests blocked joins | A new guest replaces an idle one | `idle_guests_do_not_keep_out_a_new_one` |
| The mount kept setuid bits across a write | It honours the kernel's flag | None; read only |

A server that is removed by its own name still keeps access until it has handed over its shards, because they need its votes.
