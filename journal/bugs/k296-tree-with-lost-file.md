# A tree with a lost file could not be deleted

**Found by** model-run testing of the operator's commands, and on record as part of K296.

**How it showed.** After `recover` had listed a file as lost, `rm -r` of its directory exited with 3, "the file exists, and was not replaced". The manual names `rm` as the remedy for such a file.

**Cause.** A listing gives an unavailable file no etag, and each deletion of a tree takes the listing's etag as its base. A deletion without a base is always refused.

**Options.**

| Option | Result |
| --- | --- |
| Keep the etag in the peer only, as `manifest_size` is | Tried first. It fixed `DELETE /v1/trees`, but `rm -r` lists through the API and still failed. |
| Take the etag from the refusal, as `rm` of one file does | Not built. The refusal may name a version that was saved after the listing, and only equal times could tell that it is the listed one. |
| Put it in `etag` | Not built. The API promises that an unavailable entry has none, and callers take an etag as a sign that they can read. |
| A separate field, `unavailable_etag` | Chosen. |

**Fix.** `DirectoryEntry::get_base_etag` returns the etag of the listed version. Its callers are `rm -r` and the plans of tree deletions, restores and copies. An entry that was saved after the operation began loses both etags.
`put -r --delete` now looks a file up as `rm` does; that has no test.

**Still open.** WebDAV's `DELETE` of such a directory, and the waits of 40 to 120 s in `rm` and `put --force` of a lost file.

**Test.** `tests/known_issues/fixed/tree_with_lost_file_cannot_be_deleted.py`, which failed before.
