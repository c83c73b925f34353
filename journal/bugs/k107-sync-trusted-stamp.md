# `sync` overwrote an edit that had kept the file's size and times

**Found by** model-run independent testing.

**How it showed.** A program changed a file on tmpfs through `mmap`, which set no time. `sync` never saved the edit, and a colleague's next version replaced it. No copy existed.

**Cause.** `compare_contents` took the recorded hash for a file whose stamp was unchanged, and `discard_file` deleted the displaced file by its stamp too.

**Invariant.** A local file is deleted only after its own bytes were hashed, under a name that no program opens, and found to be a content that the drive or a conflict copy has.

**Fix.**
- `discard_file` in `executor/replacement.rs` is the only function of `sync` that deletes a synchronized file. It needs the expected hash, and keeps any other content as a refused edit.
  Its callers are `replace_files`, `apply_exchange` and `revert_exchange`.
- `compare_contents` hashes the file first, so that a hidden edit is an ordinary conflict of the whole unit. It skips that only for a lone file whose content the drive has not changed, which is never replaced.
- A close after an open for writing marks the record dirty, so a running `sync` saves the edit at once.
- `get` already hashed the copy, but a write between that and the rename was judged by the status. `rename_keeping_edit` now hashes the displaced file. `put` hashes every file, and was right.

**Options.**
- Only hashing the displaced file would save one read. But a kill during that read leaves the edit under a temporary name, which the next run deletes.
- Hashing at every close, on every file system, would read a whole GeoPackage after each query, since SQLite opens it for writing. So five file systems whose change time follows each write are exempt. Only the promptness of the save rests on that list.
- Hashing every file at each start would find an edit that was made while `sync` was stopped. It reads the whole tree for each `--once`, and was rejected: such an edit now stays local until the file's next change, and is then kept.

**Cost.** Two local reads of each replaced or deleted file, one of each other part of its unit, and one more in `get`. No message. Where a read sets the access time, `sync` discounts its own,
and cannot see another program's read between that and the replacement.

**Test.** `edit_that_keeps_size_and_times_survives_a_colleagues_save_and_deletion` and `running_process_saves_an_edit_that_keeps_size_and_times` in `tests/cli/sync_local_state.rs`, and `displaced_file_is_kept_unless_it_has_the_compared_bytes`.
