# A killed program's overwrite through a mapping was saved

Model-run independent testing noted it as a lead. A program mapped a file, closed its descriptor, changed a part of the mapping and was killed.

**Cause.** Only a `close` looked for a fatal signal. The release of the mapping names no process, and saved.

**Fix.** The exit of a process waits while the kernel writes its changed pages. If the opener has closed the handle, that write looks for the opener's fatal signal.

**Limit.** If the kernel has written every changed page before the signal, as it does after about 30 s, no call precedes the release, and the content is saved. This follows from the code, and was not run.

**Test.** `overwrite_through_a_mapping_without_a_descriptor_is_kept_if_its_program_is_killed`.
