# The first read of a file that was often saved by rename failed on a slow link

**Found by** model-run independent testing. After 1,500 saves by rename, a laptop at 200 KB/s could not read a file of 4 bytes for 100 s, and counted as offline meanwhile.

**Cause.** The visibility filter needs the head of each earlier temporary name. The laptop looked each up alone at 3 servers, and then at a quorum. The replies filled the link, arrived late and were dropped.

**Fix.** A laptop that lacks more than 128 such heads of one directory first lists that directory, in pages that adapt to the link. The timeout begins again after progress. The same read now succeeds after 31 s.

**Failed.** Extending the timeout alone changed nothing, since the dropped replies were no progress. One listing with half the timeout failed behind the replies to the earlier requests, so it is repeated.

**Cost.** The laptop stores the heads of that directory, up to about 8 for each missing one. Temporary names that are spread over many directories, or are few in a large one, are still looked up one by one, and so are those of an `offline` read.

**Test.** `laptop_fetches_the_sources_of_many_saves_by_rename_in_pages`.

**A regression of the fix.** It counted versions instead of names, so 400 file sets of two files made a laptop list 4,000 files, in up to 40 s. It now counts names
(`laptop_lists_no_directory_for_many_saves_from_two_temporary_names`). With just over 128 names in such a directory a read still takes 26 s instead of 1 s at 85 KB/s.

**Still open.** At 50 to 100 KB/s, 300 saves in a directory of 2,000 files still fail the read (`first_read_still_fails_after_300_saves_by_rename.py`).

So do 360 saves from 120 names at about 60 KB/s, and more often since names are counted: 22 of 48 reads, against 4 before and 11 at 9eac810 (`first_read_fails_with_reused_temporary_names.py`).
