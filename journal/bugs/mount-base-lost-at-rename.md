# Renames and replaced directories hid a stale base on the mount

Model-run independent testing found it. A stale copy replaced a colleague's save after the user's own `mv` of the file, after the colleague's, and in four ways after the replacement of a directory.

**Cause.** Bases are stored by file ID, which each of these changes. A rename counted as a save. The copy under the path was not used for a creation, was overwritten by the first read, and was dropped by the user's rename of a directory.

**Fix.** A file inherits the bases of its predecessor when the user first touches it. An inherited etag begins with its file's ID, so its content can be compared and its version number sets no minimum.
The key of a path derives from that of its directory, which the user's rename takes along.

A review found two regressions. The old path of a directory had lost its bases, and now keeps them. A second `mv log log.1` was stale, so a rename ignores what its target has inherited from the same name.

**Cost.** The first overwrite of a file that the user has never read reads its history, which can take a round trip.

**Test.** `base_follows_a_rename_and_the_replacement_of_a_directory` and `rotations_and_backups_are_not_stale_and_an_archived_directory_leaves_its_bases`.
