# Checker rules that were eased

Found by a model's review of the [corrections](../checker-corrections.md).

| Rule | What the old rule demanded | Now |
| --- | --- | --- |
| Replication | 3 replicas besides the peer that answered. A retry returns the first result (docs/guarantees.md), whose writer may be another peer, so no promise demands that. The eased rule accepted any sender as the writer. | The disk check reads each version's writer from its stored record, and the rule uses exactly that peer. Without a disk check, a sender that was refused no longer counts. |
| Revocation | That the peer of the first attempt is not removed, although a retry elsewhere may save the write. The eased rule could not judge a write with open attempts on a removed and a remaining peer. | It is a violation if the stored writer is removed. |
| JustifiedRefusal | A conflicting version that some client has seen. The benchmark read none after an unknown outcome, so the rule was eased there. | **Restored.** The benchmark ends by reading the history of each file with an unknown outcome. |
| UnsavedEdit | That an edit is kept after a failed `fsync`, even if `close` then saved it. docs/mount.md promises the opposite. | Unchanged. Such an edit must be in the history after two servers are destroyed, and every other failed edit must be kept. |
| Visibility in a one-way partition | Visibility at sites that were cut off from the only site that accepts connections. They have no connection to any other site, and P4 covers connected peers. | Unchanged. `list_disconnected_sites` exempts just those sites, and only if no other site accepts connections. |
| Progress | Half of the calls must succeed. That limit has never changed. The load includes deliberate conflicts, stopped peers and cut-off requests, so no promise demands all. | Stricter: each peer with 50 writes or reads outside its own faults needs a success. A limit on failures between faults was not added, because it would measure the test machine's spare CPU ([seeds](k59-old-fault-seeds.md)). |

Stored records name a writer by its ID. The checker learns each ID's name from the writes that had one sender.

**Tests.** `the_stored_writer_of_*`, `a_refused_sender_is_not_the_writer`, `an_indeterminate_write_justifies_a_refusal_only_if_its_version_is_seen`, `a_peer_without_a_fault_that_never_succeeds_fails_the_run`.
