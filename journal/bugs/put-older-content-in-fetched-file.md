# Older content in a fetched file replaced a colleague's save

**Found by** model-run independent testing.

**How it showed.** `get plan; cp plan old`, a colleague's save, `get plan; cp old plan`, an edit and `put plan` exited with 0. The colleague's change was only in the history. An editor that stays open during the second `get` has the same effect.

**Cause.** The file has the newest base, and no metadata shows where its bytes came from.

**Fix.** The user has read both versions, so the rule of the mount and of `sync` applies: the first `put` after such a `get` compares the content with the earlier bases. If it is an edit of one that undoes the later changes, the replaced version is saved with it as a conflict copy, for a shapefile with all parts. A [refusal](put-older-copy-after-editor-save.md) was tried first, and stopped users who remove a colleague's change on purpose. The exact bytes of an earlier base hold no edit, and are saved with no copy.

**What remains.** Content that cannot be compared, such as a file over 8 MiB or in an unknown compression, is saved on the newest base. A copy in that case would follow every turn on such a file: the same calls, times and unrelated bytes arise from a current edit.

**Cost.** That `put` reads the newest version and up to 4 earlier ones, of up to 8 MiB each. An edit that removes or rewrites all of a colleague's change, and changes something else, leaves a needless copy. `put --atomic` of 64 files fails, and saves nothing, if one needs a copy. A dry run does not list the copy.

**Test.** `edit_of_older_content_in_the_fetched_file_leaves_a_conflict_copy` and `conflict_copy_of_a_shapefile_has_all_its_parts`, which fail without the fix, and `turns_and_exact_reversions_leave_no_conflict_copy`, in `tests/cli/base_versions.rs`. The first also has the moved-back copy that `older_copy_that_an_editor_has_replaced_is_refused` once had.

**Later.** The exception for exact bytes is [gone](../one-save-decision.md), since it removed doubt by a guess from content.
