# After a restore, `sync` and `get` through a server destroyed the last copies of undone saves

**Found by** model-run independent testing.

**Symptom.** `sync` deleted a file that was saved after the backup, and let a colleague's save replace another. `get -r` overwrote version 2 in a nightly backup with version 1.

**Cause.** A restored peer cannot know of its restore, so its `history_id` stayed the same. Its clients took an unedited copy for one that the drive's history still has.

**Fix.** Before an unedited copy is replaced or deleted, the client asks for its version by file ID and number. If that has another etag or does not exist, the copy counts as new.
`sync` asks for each deletion, and for each difference that a listing shows, since a restore always ends the event stream.

| Option | Why not |
| --- | --- |
| A new `history_id` when the peer's disk has gone back | One restored peer loses nothing, but its users would lose all their base versions. |

**Cost.** One lookup for each such file. If it fails, as at a site that is cut off, a later version of the file replaces the copy as before. Earlier releases recorded no file ID,
so `get` cannot check a copy that one of them has last transferred.

**Test.** `sync_and_get_through_a_restored_server_keep_the_copies_of_undone_saves`.

This check had [gaps](undone-save-escaped-check.md), and a running `sync` [ignored restored paths](running-sync-ignored-restored-paths.md).
