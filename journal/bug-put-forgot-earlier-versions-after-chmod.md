# After a saved `chmod`, `put` left no copy for an edit of older content

**Found by** model-run independent testing, as a lead.

**Symptom.** After `get`, `chmod` and `put`, an edit of the content from before the `get` replaced a colleague's version with no conflict copy.

**Cause.** The earlier versions were compared only while the base had the etag of the last `get`.

**Fix.** They are compared while the base has its content.

**Test.** `edit_of_older_content_after_a_saved_chmod_leaves_a_conflict_copy`.
