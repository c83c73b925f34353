# `under_replicated` stayed after a recovery

Found by model-run independent testing.

**Symptom.** After `recover`, and the replacement of all lost files, `status` reported a deficit until the old versions expired.

**Cause.** A superseded tree with a stripe that nobody holds is not counted, but removed servers still passed as its holders.

**Fix.** Only servers that are neither removed nor lost do.

**Cost.** None.

**Test.** `superseded_tree_whose_other_stripes_were_on_removed_servers_is_no_deficit`.
