# A failed tree restore lost a renamed file, or split a shapefile

**Found by** model-run independent testing.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A file that had been renamed to a deleted directory's name was under neither name. | An entry of the other kind was deleted first, before restores that could fail. | It is touched only when all other restores have succeeded and the blocked versions can be fetched. Then it is renamed, and deleted last. |
| After `mv log log.1`, a restore that could not save `log` still overwrote `log.1`. | Each path had its own commit. | An overwritten file and the path to which its `content_id` returns are one file set. |
| A leased shapefile got an old `.dbf` and `.shx`. A database could stay beside a newer `-wal`. | The same. | Their parts are one file set, which always includes the `.shp`. |

A file set got parts that copy a version, so the restore still sends no content.

**Rejected.** Restoring a blocked directory under a temporary name would give it a new ID, which ends its files' histories and bypasses their leases.

**Cost.** A file set takes two round trips. A failure after the rename leaves the entry as `NAME (replaced version …)` until the repetition. A chain of
more than 64 renames is split.

**Tests.** `failed_restore_leaves_each_renamed_file_under_one_of_its_names`, `entry_stays_if_the_version_that_would_replace_it_is_purged` and
`shapefile_and_database_are_restored_whole_or_not_at_all`. `restore_undoes_every_kind_of_change_and_can_be_repeated` expected the failing run to delete two
blocking entries, and now requires that they stay.
