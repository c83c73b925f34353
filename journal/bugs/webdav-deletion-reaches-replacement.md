# A WebDAV `DELETE` deleted a part of the directory that replaced its own

Found by model-run independent testing, after the same fault was fixed for `rm -r` and `/v1/trees`.

**Cause.** Each directory was listed by its path, so the listing continued in the other tree.

**Fix.** WebDAV uses the check of `rm -r`: each entry must belong to the directory that was listed as its parent. Otherwise the request gets 409, and changes nothing.

**Cost.** One quorum read for each request on a tree.

**Still open, no attempt.** A `COPY` over a directory plans by another listing, and can mix two source trees (`webdav_copy_mixes_two_directories.py`). One to a new directory resolves each source path again
(`webdav_copy_to_new_directory_mixes_two_trees.py`).

**Test.** `paused_webdav_deletion_deletes_no_part_of_a_directory_that_has_replaced_its_own`.
