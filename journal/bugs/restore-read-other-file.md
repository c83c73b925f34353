# A restore by number could save another file's content

**Found by** a model-run independent tester's reading of the code.

**Cause.** The restore resolved its path once for the source and once for the destination. A directory could be replaced in between.

**Fix.** The source must be the destination's log. It may be another only if no path leads to its directory and the destination has no version, as for a deleted file whose directory was replaced earlier.

**Test.** `restore_saves_no_version_of_the_directory_that_had_its_path_before`.
