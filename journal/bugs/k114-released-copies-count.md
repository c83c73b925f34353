# Holders that had released their copies still counted

Found by model-run testing.

**Symptom.** After servers had joined, and with no fault, appends got 504 and their files became unreadable, and renames failed. A cut-off site listed
files as available that gave 503. `recover` called lost files cached, and waited a timeout for each.

**Cause.** A record names its holders for good, and a receipt counted until its holder restarted. The release of surplus copies made that safe for repair, since the releasing
server goes on monitoring the keepers. Two other users of a receipt were overlooked:

- A new version names the holders of its base. They fetched the base from each other, and then searched for the *new* tree, which the keepers of the base do not know.
- The visibility filter took a live holder for a reachable copy.

**Rule.** A statement of a live server means "I have the share, or 3 keepers on different hosts had it when I released it". So it shows that the share can be fetched only
while the servers that have failed since cannot be all keepers, and a fetch must be able to find any keeper.

| Option | Verdict |
| --- | --- |
| Ask the holders at each listing and read | One more WAN round trip for every cold read and save-to-read, with no fault. |
| A server announces that it has released something | Every server has, within one `repair_delay`. The same cost. |
| Trust the receipts of versions that are younger than `repair_delay` | Compares the writer's clock with the reader's. |
| Trust a record while 3 of its holders are valid | Misses a tree whose 3 copies have all moved, and costs a round trip after one failure. |
| Decide the new holders in the log | Rejected [before](../surplus-copies.md): a commit for each release. |
| **Ask only if the failures could cover all keepers** | Chosen. |

**Fix.**

- `policy/outage.rs` decides that: at least 3 failed hosts, at 2 sites or at the holder's own, and in a home at least one at its site. Failed are the unreachable servers, the record's holders that have
  restarted, and all removed servers if the record names one. For a cached confirmation only later failures count. Its one caller is `build_queries`, behind
  `check_contents` (the visibility filter), `is_readable`, `is_served` and `locate_content` (deltas, receipts, moves). No delta builds on a base without a holder.
- A fetch that finds no holder of its tree asks all servers which of the *objects* they retain (`download/object_sources.rs`). Every read, top-up and repair goes through it.
- With that alone, the real case had no unreadable file, but 21 of 40 appends still got 504: the recorded holders first copied 6 MB each back. So if the receipts for a change of a file above 4 MiB are late,
  the writer asks those holders. If one lacks its share, it asks all servers, and collects the receipts from the real holders (`upload/moved_base.rs`). Asking first would cost every such change a round trip.
- A fetch that times out voids the tree's statements on that peer. A holder that cannot complete a delta starts a pass, so `status` reports it.
- The listing of `recover` keeps a version only if a cache has it.

**Cost.** Nothing with at most 2 failed hosts, or one failed site other than the holder's. Beyond that, the first listing or read of a version on each peer takes one more round trip to its nearest
holder, with one message for each server and page, and so does the first append to it. A fetch of a missing tree sends one more message to each live server, at most once a second unless it finds a new source.

**What remains.** If 3 keepers that the record does not name lose their disks and restart at once, or are removed, a peer lists the file as available until one of its reads has failed. `status` and `recover` report it.
The holders in a moved file's record still copy their shares back after its first change, in the background. Only a streamed change waits for that.

**Tests.** In `testing/sim/src/scenarios/surplus.rs`: `server_fetches_a_share_that_other_servers_retain_only_for_another_file`,
`released_copy_makes_no_version_available_whose_keepers_are_unreachable` and `failed_read_ends_the_trust_in_released_copies_whose_keepers_have_lost_their_disks`, each with a mutation, and
`change_of_a_large_file_does_not_wait_until_released_shares_are_copied_back`. Each failed without its part of the fix.
`file_whose_recorded_holders_have_released_their_shares_is_appended_to_and_moved` passed without the search for objects. In its drive of 4 sites, a holder probably finds a keeper by the search of its own site.
