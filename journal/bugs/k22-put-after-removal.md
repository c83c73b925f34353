# `put` of an old copy recreated a removed file

Found by model-run independent testing.

**Symptom.** After a colleague's save and this user's `rm`, `put` of the older copy exited with 0.

**Cause.** `rm` and `mv` forgot every base of the path.

**Fix.** They forget only the bases of the version that they remove.

**Cost.** None.

**Test.** `removal_does_not_make_an_older_copy_current`.
