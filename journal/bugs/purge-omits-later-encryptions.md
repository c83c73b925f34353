# After a member's removal, `purge` did not name later versions with the purged bytes

Found by model-run testing.

**Cause.** A purge searches the servers for trees that share the purged objects. After a key rotation, an append, edit or move encrypts the bytes into new objects.

**Fix.** `purging/later_encryptions.rs` follows the bytes through the later history: by content ID, by kept bytes, and along each move. The objects of the first version under each newer key join the search.
If such a version is gone, the report is `incomplete`.

**Option.** To call every report after a rotation `incomplete` would name nothing.

**Cost.** After a rotation, a purge reads the later history of the file under each of its names. It can name a version whose edit has replaced the purged bytes.

**Remaining.** A copy that was made after the rotation, or in a volume with other keys, is not found.

**Test.** `fixed/purge_omits_references_after_member_removal.py`.
