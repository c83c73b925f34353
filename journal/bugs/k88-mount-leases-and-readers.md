# A child lost its lease, and writers hid new versions from readers

Model-run independent testing found it. A launcher's `close` ended the lease of its logger. Programs that retried `open` after `EBUSY`, or that had pending bytes and no lease, kept all readers of the mount on an old version.

**Cause.** `close` looked only at the opener. Any holder of an inode's lock, and any pending change, counted as the newest content.

**Fix.** `close` searches the processes that began after the `open`, and a write without a lease acquires it again. Releasing only at FUSE's `release` was rejected: it comes after `close` has returned.
An `open` that waits for the lease changes nothing, and pending changes without a lease are compared with the peer's version.

**Cost.** A `close` waits 0.1 s if a forked child still has the descriptor with `O_CLOEXEC`.

**Test.** `inherited_descriptor_keeps_the_lease`, `refused_openings_hide_no_save` and `pending_changes_without_a_lease_hide_no_save`.
