# Reads by version returned another file (K74)

**Found by** model-run independent testing. After a directory swap, a `min_version` wait, a download link and the second range of `version=1` gave bytes of another file, and
a listing continued in the other directory.

**Cause.** Each of them outlives one resolution of its path, and was bound either to the path or to the old directory.

**Fix.** A wait watches the directories on its path. A link always has a file ID, and the cursor of a listing or history its directory's ID. A peer remembers the file of each series of ranges that names
only a path and a version, and refuses a range of another file. Refusing whenever a former log has that version would refuse for ever, and would need a quorum.

**Cost.** A new series of ranges without `file_id` or an etag is refused for up to a day after a swap, if that peer served one of the old file. The memory does not cover
another peer.

**Test.** `wait_for_a_version_follows_its_path_and_not_the_moved_directory`, `cursor_is_refused_after_its_directory_was_replaced`,
`range_of_another_file_is_refused_until_the_series_has_ended`.
