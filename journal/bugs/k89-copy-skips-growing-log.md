# `cp -a` skipped a log to which a colleague was appending

Model-run independent testing found it. It reported that the file was replaced while being copied.

**Cause.** Each version has its own inode, and `cp` compares the numbers from `stat` and `fstat`. Not caching names had only narrowed that window.

**Fix.** `cp` sees the number of the first version that it found. Doing so for `mv` let `mv x/f y/f dest` overwrite the first file. One number for all programs was rejected: `tail -F` would never open the file again.

**Test.** `colleagues_append_between_stat_and_open_changes_the_inode_number_except_for_cp`.

**A regression.** Model-run independent testing showed that `exec cp config.bak config` took two files for one, because the shell's record of `config` outlived its rename.
A rename now removes the records of its source (`cp_tells_a_renamed_file_from_the_next_one_at_its_path`).
