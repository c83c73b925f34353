# `get -r` left old files on backup disks that take turns

Found by model-run independent testing.

**Symptom.** With two disks at one mount point, each change reached only one, with exit code 0.

**Cause.** The base of the path made the other disk's old bytes look like an edit.

**Fix.** A file that is older than the last fetch to its path is fetched again. It is not kept as an edit if it has the content of one of the last 16 fetches.

**Cost.** Such a file is hashed in each run.

**Test.** `get_updates_each_of_two_disks_that_take_turns_at_one_path`.
