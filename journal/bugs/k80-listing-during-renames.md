# Listings were empty or failed during renames (K80)

**Found by** model-run independent testing. A directory with 2,100 deleted names and one file that was being renamed was listed as empty, and could be removed. At 150 renames a second,
half of a laptop's listings failed.

**Cause.** Pages of tombstones were skipped, and each was checked for split transactions alone. After finding one, the whole page was read again, and had the next.

**Fix.** The check covers the whole range of a reply, and only the logs that lag are read again. A listing also checks that its path still leads to the directory.

**Cost.** A `latest` listing below the root directory takes one more round trip.

**Test.** `directory_whose_only_file_is_renamed_among_deleted_names_is_never_listed_as_empty`, `listing_has_each_file_once_while_many_are_renamed`.
