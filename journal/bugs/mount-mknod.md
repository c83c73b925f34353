# `tar --xattrs` skipped files on the mount

**Found by** model-run testing of the mount. GNU tar creates a file that has extended attributes by `mknod`, and the mount answered every `mknod` with `EPERM`.

**Fix.** For a regular file, `mknod` is an exclusive `create` and a `release`, so it takes the same lease and makes the same checks. FIFOs, sockets and devices are still refused.

**Cost.** Such a file gets an empty first version.

**Test.** `tests/known_issues/fixed/mount_refuses_mknod_of_regular_file.py`, which failed before. `tar` itself was not run.
