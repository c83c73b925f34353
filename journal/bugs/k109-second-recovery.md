# K109: a later `recover` reset files of a home that was recovered earlier

**Found by** model-run testing, with `leads/loss_second_recover_rolls_back_earlier_home`.

**How it showed.** After the recovery of one home, a file got three confirmed versions. `recover` for another site put it back to its content from before the first loss.

**Cause.** The roster had one `recovered_key_version` for the whole drive, so the second recovery made every version of every recovered home subject to a rollback again.
Each version also inherited its predecessor's dependency on a part that the first recovery had given up.

**Invariant.** No save from after a recovery is undone by it, or by a later one, unless that save itself had not left a destroyed site.

**Fix.** `Roster::count_later_recoveries` counts, for one entry, the later recoveries that gave up a quorum of its own shard. It is derived from the roster log, so no stored format changes. Its callers:

- `continuable_versions.rs`: an entry with count 0 is final. A tombstone from before an earlier recovery is never undone. A version whose partner has been saved after the recovery stays as it is.
- `off_site_versions.rs`: no dependency is inherited across a recovery, and rows whose version numbers are used again are deleted.
- `file_recovery.rs`, `resaving/version_status.rs` and `orphans/directory_links.rs`.

Either of the first two rules fixes the case. The same home destroyed twice needs the second.

**Options.** A marker that ends a recovery's rollbacks for good would make "once" exact. Drives that were recovered under 0.3.0 have none, and without it the planner would have to judge old versions by rows that have expired. That can delete a valid file, so it was rejected.

**A second bug of the same kind.** The plan was fetched and saved page by page. A rollback on the first page looked like a later save to the second, which then kept the other part of the file set.
`RollbackPlan` now fetches all pages first, and merges their groups.

**Cost.** The admin's peer holds all rollbacks in memory, two entries for each. An interrupted series of calls still starts a new plan, for which the saved rollbacks count as later saves.

**Tests.** In `testing/sim/src/scenarios/homes/recoveries.rs`: `later_recovery_undoes_no_save_that_followed_an_earlier_one`, `file_sets_go_back_whole_although_their_parts_are_on_different_pages`, and the generated one.
