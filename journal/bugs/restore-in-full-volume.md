# A tree restore could not undo renames in a volume that was over half full

Found by model-run independent testing.

**Symptom.** Each repetition of `restore -r --member` failed with the quota's error, although the result would fit.

**Cause.** It copies all files to their old paths before it deletes any.

**Fix.** `pair_deletions` gives a restore the deletion of the file with its content. If the quota refuses the restore, both are saved as one file set, of which only the
net growth counts. For `--member`, the deletions of the member's own content are paired with the remaining restores by size, which covers encrypted files.

**Rejected.** Deleting first would leave a renamed file at no path if its restore fails. A file set for every pair would slow all restores.

**Cost.** One refused write for each file, only in a full volume.

**Test.** `renames_are_undone_in_a_full_volume`.
