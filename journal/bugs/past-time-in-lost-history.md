# After `recover` of a home, a restore to an earlier time deleted files

Found by a model-run tester.

**Symptom.** `restore -r --at` a time before the recovery deleted each file that had been edited or moved since, restored none, and exited with 0. `get -r --at` omitted them.

**Cause.** A destroyed home loses its history. `find_version_at` refused only collected versions, and took any other gap for "the file did not exist yet".

**Fix.** One rule replaces that special case: a version was the newest at a time only if its direct successor is known, and is later. The same holds for the absence before version 1.
Every read with a time goes through that function.

**Cost.** A past listing of a directory is refused as a whole if one file's history is lost for that time, also if the file was in fact created later. The two cannot be told apart.

**Test.** `time_whose_history_was_lost_with_its_home_is_refused`.
