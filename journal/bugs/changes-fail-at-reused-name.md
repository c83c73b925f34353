# The list of changes failed once a file had the path of a moved directory

**Found by** model-run independent testing. After `mv job/notes kept`, the removal of `job`, and its replacement by a directory with the file `notes`, `/v1/changes` and `log -r` gave 409 for the whole drive.

**Cause.** The walk descends by path into each deleted directory. That path had only a file, and one error ends the walk.

**Fix.** Below its root, a walk with deleted entries treats such a path as empty. A directory that was moved away leaves no entries there.

**Test.** `changes_are_listed_after_a_file_has_taken_the_name_of_a_moved_directory`.
