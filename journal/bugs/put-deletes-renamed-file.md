# `put -r --delete` left a renamed file under neither name

Found by model-run independent testing.

**Symptom.** The save of the new name was refused, and the old name was deleted.

**Cause.** The deletions ran whatever had failed.

**Fix.** They run only if every save succeeded.

**Cost.** One refused file postpones all deletions.

**Test.** `put_with_delete_keeps_the_old_name_of_a_file_that_is_not_saved`.
