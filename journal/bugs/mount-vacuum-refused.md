# `VACUUM` failed with a disk I/O error on the newest version

A random test with five connections on two mounts showed it, also at commit 9eac810.

**Cause.** Another connection had read the colleague's version into the kernel's cache, so the mount saw no read of it by this process, and refused the rewrite as stale.

**Fix.** The lock that begins a write transaction counts as a read of the leased version. The rewrite is then [compared by its rows](mount-vacuum-leaves-copy.md). This does not cover WAL mode, whose lock is on the `-shm` file.

**Test.** `connection_runs_vacuum_on_a_version_that_another_connection_has_read_first`.

**WAL mode** was fixed later: the lock on the `-shm` file counts as a read through the process's handles of the database. `mount_wal_vacuum_on_newest_version_fails.py` checks it.
