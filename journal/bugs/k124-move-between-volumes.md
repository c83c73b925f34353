# A move between volumes replaced a deliberate copy, and undid deletions

**Found by** model-run independent testing.

**How it showed.** `mv` replaced an earlier revision that `cp` had put at the destination, without `--force`. A file that a colleague deleted or renamed during the move appeared at the destination.

**Cause.** `is_outdated_copy` took any file with the content of an earlier version of the source for the move's own copy. `copy_unit` copied the listed version, however old the listing was.

**Fix.** Before its first write, `mv` records the content that it will save at each destination. Only a file with a recorded content, which the source's history also has, is replaced unasked. The records of moved files are removed.
WebDAV, the page and another user have no such record, so they refuse that file. `copy_unit` reads each source at a quorum just before it copies.

**Options.** A record after each copy is exact, but a kill would leave up to 512 copies without one.
Deleting the copy when the source turns out to be deleted would also cover a deletion between that read and the commit. It was rejected, since two histories then look the same without clocks: the colleague deleted the file before the copy,
or saw the copy of a suspended move and deleted the source. In the second, the file would have no name. So that copy stays, and the move fails and says so.

**Cost.** One quorum read for each moved file, one round trip for each unit, and two local transactions for each run.

**Test.** The tests of `mv` and `move_between_volumes_…` in `tests/cli/tree_units.rs`. A test in `volume_trees.rs` had used `cp` to stand for an interrupted move, and so expected the bug. It now expects the refusal,
and `mv_between_volumes_replaces_its_own_copy_of_an_earlier_version` interrupts a real move.
