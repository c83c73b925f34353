# The mount saved wrong bytes, or none

Model-run independent testing found it. After a failed `ftruncate`, the next `fsync` saved zeros over a log. `O_RDONLY | O_TRUNC` made an append overwrite the start. A child's `close` succeeded without a save.
An open file that a rename had replaced came back.

**Cause.** The draft stayed truncated while the kernel kept the old size. A read-only `open` ignored `O_TRUNC`. `close` looked only at the opener's descriptors. A replaced inode stayed attached.

**Fix.** A change of attributes that is saved at once uses a copy of the draft's ranges, and the local file changes only after success. `O_TRUNC` makes a handle a writer. The last `close` of each process
that has written saves, or [makes its bytes durable](shared-descriptor.md). A replaced inode is detached.

The same review reproduced or read three more faults, now fixed: a `chmod` by another process waited for the writer's `close`, a change that matched outdated attributes was dropped, and a
descriptor in a bind mount was not recognized.

**Cost.** `{ a; b; } > file` saves a version for each program that writes.

**Test.** `failed_truncation_leaves_the_content` and `tests/cli/mount_closing.rs`. `close_saves_one_version_and_frees_the_lease` required the fault, and its child no longer writes.
