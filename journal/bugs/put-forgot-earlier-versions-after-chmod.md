# After a saved `chmod`, `put` left no copy for an edit of older content

**Found by** model-run independent testing, as a lead.

**Symptom.** After `get`, `chmod` and `put`, an edit of the content from before the `get` replaced a colleague's version with no conflict copy.

**Cause.** The earlier versions were compared only while the base had the etag of the last `get`.

**Fix.** They are compared while the base has its content.

**Test.** `edit_of_older_content_after_a_saved_chmod_leaves_a_conflict_copy`.

**A regression that is kept.** `put` leaves a needless copy after the file has returned to its fetched content (`put_leaves_copy_after_own_edit_was_undone.py`, found by independent testing). The old fault left no copy of a replaced save.
