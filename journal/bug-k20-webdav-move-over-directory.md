# A failed WebDAV `MOVE` deleted its destination (K20)

Found by model-run independent testing.

**Symptom.** A `MOVE` over a directory deleted it, and then failed: for a lease on the source, for a lease on one member of the destination, or in an outage.

**Cause.** The destination was deleted first, file by file, as RFC 4918 describes.

**First fix.** A quorum confirmed the source's version and lease before the deletion. That left the other two triggers, and a test even expected 20 deleted files after a refused `MOVE`.

**Fix.** The leases and bases of all members are checked before the first deletion. An outage during the deletion still leaves the destination partly deleted, with its files in the history.

**An attempt that was undone (ef91385).** The destination was renamed aside, and deleted after the transfer. Model-run independent testing showed worse results: colleagues' working directories followed the rename, so a save
during a `COPY` was deleted with the old directory, later saves went to the temporary name, and the histories moved there. A real fix needs one commit that replaces a directory and deletes its entries.

**Cost.** One quorum read for each member.

**Tests.** `refused_move_keeps_the_directory_that_it_would_replace` and `failed_member_is_reported_with_207_after_the_last_deletion`. `webdav_interrupted_move_deletes_destination.py` is expected to fail.
