# `restore --member` deleted colleagues' content that the member had copied

Found by model-run independent testing.

**Symptom.** It deleted files that the member had moved in from another volume, and the conflict copy with the only current copy of a colleague's edit. The exit code was 0.

**Cause.** Only a move links a version to its source. Every other new file counted as the member's own work.

**Fix.** `trace_copies` gives such a version a source, and the existing rule for moves applies: the file is deleted only if its content stays elsewhere, or is the
member's own. A source is the original of a colleague's conflict copy, or a file that the member has deleted anywhere in the period. That must have the same
content ID or, since a move through a mount or `sync` is an upload, the same size and modification time. A match can only keep a file, which is then listed.

**Rejected.** A mark in the copy's manifest would miss `mv` on a mount. Keeping each file with an old modification time would keep the output of ransomware that preserves it.

**Limit.** To a peer that cannot read the source's volume, the move and an upload look the same.

**Cost.** One query of the drive's catalog for each 1,000 changes of the member, and one read for each deletion outside the tree. The restore fails while a home is unreachable.

**Test.** `colleagues_content_in_the_members_versions_stays`.

## Two regressions of this fix

Model-run testing found both.

- A member copied an own new file over a colleague's and deleted the source. That counted as a move from outside, so the colleague's file stayed replaced. A source outside the tree is now ignored
  if the member has uploaded all its versions in the period. The test is `overwrite_from_the_members_own_deleted_file_is_undone`. A colleague's file that was moved over another still stays, and is listed.
  The first form of that rule deleted a colleague's file that the member had moved to another volume, appended to and moved again, as a further test found. So a new file is a source after all if one of its versions may be
  a copy of a source (`add_copied_files`). The test is `colleagues_file_stays_after_two_moves_between_volumes_and_an_append`.
- **Open.** The search for sources needs every home, so one outage blocks the restore everywhere (`cases/member_restore_fails_beside_cut_off_home.py`). One attempt restored the overwritten and deleted files, and kept the new ones.
  It was undone: in 3 of 3 runs it replaced a colleague's file that the member had moved out of the cut-off home onto another, without a message. A fix must also keep the replaced content under another name, or list it.
