# A retry never settled once a file had replaced a directory above it

Found by model-run independent testing of 9eac810.

**Symptom.** `top/sub` was rotated 5 times, and `top` was then replaced by a file. Each retry of a saved write to `top/sub/log` got "a directory above was moved during the call".

**Cause.** The retry confirmed all links of its path. Those below a file are predicted from no entry, so one whose log has a move never counts as current.

**Fix.** Only the links down to the file are confirmed. The call itself cannot commit below it.

**Test.** `retry_finds_its_result_after_a_file_has_replaced_a_directory_above_it`.
