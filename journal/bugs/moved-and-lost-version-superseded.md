# A version that was moved and then lost counted as readable when it was replaced

**Symptom.** Rebalancing moved a file away from the holders that its record names, and the 3 new holders lost their disks. A writer still saw 3 valid receipts, so its
version superseded the lost one, and `get` and `sync` could overwrite the last copy. The simulator showed it: the status of the lost version was `Saved`.

**Rule.** A receipt or an earlier confirmation proves that a version is readable only if no server has failed since the save. A [release](../surplus-copies.md) keeps 3 copies, but on any servers.

| Option | Result |
| --- | --- |
| Always ask the holders | Rejected: a second round trip for each overwrite or deletion of a file that the writer has not read. |
| Ask only for a version that is older than the repair delay | Rejected: it compares two peers' clocks. |
| Never ask, and mark each such base as unread | Rejected: each holder of a copy looks it up, and an offline `get` leaves a needless one. |
| The last named holder never releases | Rejected: a fast commit names 5 voters of which a certificate proves 4, a delta names holders of another tree, and cached confirmations stay wrong. It also limits the balance. |
| Record moves in the file's log | Rejected as before: a commit for each move. |
| **The manifest has a digest of all servers' boot IDs. If that has changed, the writer asks.** | Chosen. It covers receipts, voters, deltas and confirmations alike, and the count of 3 valid receipts is deleted. |

Only the chosen option was built. Of the 3 copies that a release leaves, one is on a server that was live at the save or joined later, so their loss changes the digest. That needs fewer than 3 servers
to be down at the save, so there is no digest otherwise.

`is_served` had trusted cached confirmations of a version with a delta. It now asks too, unless the delta's voters are live.

**Cost.** 9 bytes in each manifest with content. After any server's failure or restart, the first change of a file that the writer does not have takes one more round trip, to the
nearest holder, and at most 2 s if none answers. While 3 or more servers are down, each such change does. In return, a restart of the holders no longer makes such a version look unread. These figures
are from the code, not measured.

**Test.** `version_is_not_superseded_after_the_loss_of_the_servers_to_which_it_was_moved`, which failed before.
