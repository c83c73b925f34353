# A WebDAV read of the new path hid the source of a move

**Found by** model-run testing of [the provenance of versions](k117-provenance-of-versions.md).

**How it showed.** After a colleague's edit and a move into a volume, any `GET` of the new path let a stale `PUT` replace the edit. davfs2 sends that `GET` for each write.

**Cause.** Only `add_distant_base` read `source_file_ids`, and only for a user with no version of the new file.

**Fix.** `load_traced_bases`, which each save calls, adds the versions that the user has had of those sources as earlier reads, until the program has saved the file. As after a rename within a volume, the comparison of contents then decides.
Recording them as a held version, as the mount does, would not work: `ignore_other_programs_saves` drops that.

**Cost.** No request, since that history was read already. A file that cannot be compared can get one needless conflict copy.

**Test.** `fixed/davfs2_save_after_move_replaces_edit.py`.
