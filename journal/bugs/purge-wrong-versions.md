# A purge destroyed the newest version, or spared the source of a restore

**Found by** model-run independent testing.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Within a second of a save into a new directory or in a file set, its purge succeeded. | The check read the head's entry, while the newest version was still an intent. | It asks for the intent's outcome. An undecided one counts as newest too. |
| Version 1 stayed readable after the purge of its restore. | A restore by number encrypts again, and only versions under an older drive key were compared. | Every earlier version of the same size is compared, up to its first difference. |

**Cost.** A purge fetches the start of each earlier version of that size. It skips an unavailable one under the same drive key, which would otherwise block it for ever.

**Tests.** `purge_refuses_the_newest_version_of_a_file_in_a_new_directory`, `purge_covers_the_source_of_a_restore_whose_retry_still_gets_its_result`.
