# `log -r` omitted a deleted directory whose name a file had taken

**Found by** model-run independent testing.

**Cause.** The walk entered only entries of the kind directory. The file's log retains the directory's ID, but no listing showed that.

**Fix.** A listing with deleted entries gives the file that ID, and the walk enters it. A second entry for the directory was rejected: it needs a search of the file's history,
and could exceed the page's limit.

**Test.** `log_has_a_deleted_directory_whose_name_a_file_has_taken`.
