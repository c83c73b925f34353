# A stale overwrite passed on the mount

Model-run independent testing found it. It did so for a process that had read an empty file, for a program whose name the kernel truncates inside a character, and after `fcntl` had cleared `O_APPEND`.

**Cause.** The kernel sends no read for an empty file. `procfs` rejects a `status` that is not UTF-8, so the caller was unknown. Every write through an `O_APPEND` handle counted as an append.

**Fix.** Opening an empty file for reading counts as a read. The mount parses the process ID itself. A write is an append only at the end of the file.

**Test.** `stale_editor_is_refused_whatever_its_name_and_however_the_file_was_read_or_replaced`.
