# K117: stale saves after a move between volumes, or after the collection of records

**Found by** model-run testing.

**How it showed.**
- Ben edited a file and moved it into a volume. Ana's save of her older copy at the new path replaced his edit, with no conflict copy.
- With `min_record_lifetime`, the same followed a rename once its source was collected, and a collected `chmod` made a current copy stale.
- `restore --member` deleted a file that the member had moved in from a volume that the admin cannot read.

**Cause.** Only the history said where a file had come from, and which versions have equal bytes. No transaction links two volumes, and collection removes the other end.

**Invariant.** What a save's decision needs of a file's past is in its newest version.

**Options.**
- Let the history follow a copy into another volume. Every first save of such a file would then read that volume, and so fail or wait in an outage that a home must outlast. It does not help with collected records.
- Count an untraceable source as one that the user may have had. Each first edit of a moved file would leave a conflict copy.
- Match by name and content. Ana's peer has never seen Ben's content, and a rename changes the name.
- Keep the records. A `.shp` repeats its content with each save of another part, so its log would never be collected.
- Record both facts in the manifest. This was chosen.

**Fix.** A manifest has an optional `Provenance`: up to 4 logs that the file has come from, and up to 4 earlier etags with its bytes. `NewVersion::from_source` extends both, and `build_provenance` carries the logs to each later version.
A copy within a volume starts anew, and an edit of no bytes, which is the mount's `chmod`, extends the etags. The first version of the fix missed that one.
After `EXDEV`, the mount copies even small files by reference, which takes more round trips than their upload. The API shows them as `source_file_ids` and `same_content_etags`.

| Reader | Use |
| --- | --- |
| `Trace::list_unlinked_sources`, for the mount, WebDAV and the peer's record of possessions | A version that the user has had of such a source can cause a conflict copy. It causes no refusal, since a copied source may still exist. |
| `VersionSource::has_same_content` | A listed etag is current, with no request. |
| `trace_unreadable_sources`, for `restore --member` | A file whose source the peer cannot locate stays, and is listed. |

**Cost.** No round trip for a save. A version that a move or a change of attributes makes is about 25 to 60 bytes longer, and at most about 300. `restore --member` makes one request for each source directory of untraced copies.
Builds without this field cannot open such a manifest. Earlier versions have none, and are judged as before.

**Not covered.** A move by upload has no source: one in a synchronized directory, and on the mount that of a unit, or by a program without `copy_file_range`, such as GNU `mv` before 9.0. Nor has a move by a file set within a volume, once it is collected.
A list keeps its 3 oldest items and its newest.

**Tests.** `fixed/stale_save_after_move_into_volume_replaces_edit.py`, `fixed/stale_save_after_collected_rename_replaces_edit.py`, `fixed/save_after_collected_chmod_is_refused.py`,
and `file_that_was_moved_from_an_unreadable_volume_stays`.
