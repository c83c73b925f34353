# `log -r` omitted a deleted directory whose name a file had taken

**Found by** model-run independent testing.

**Cause.** The walk entered only entries of the kind directory. The file's log retains the directory's ID, but no listing showed that.

**Fix.** A listing with deleted entries gives the file that ID, and the walk enters it. A second entry for the directory was rejected: it needs a search of the file's history,
and could exceed the page's limit.

**Test.** `log_has_a_deleted_directory_whose_name_a_file_has_taken`.

**A directory that has passed through.** If another directory was moved to that name and away again, the file's log retains no ID, and the walk still omitted the first one. A listing of the
file's path finds it in the log's history. So a walk with deleted entries now lists the path of each file at version 4 or later, which reads a history only if the log has had a move.
Searching in every listing with deleted entries was rejected: one directory of files that are saved by rename would read up to 1,000 records for each. The test is
`changes_walk_omits_directory_replaced_by_file.py`.
