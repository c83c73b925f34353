# `sync` and `get` replaced the copy of an undone save without a check

**Found by** model-run independent testing (`sync`), and by reading (`get`).

**Symptom.** After a restore of all servers, the last copy of an undone save was overwritten: by `sync` below a renamed directory, and by `get` after one failed lookup,
on a rotated backup disk, or if an earlier release had fetched it.

**Cause.** The check ran only where a listing or a record happened to name the version, and a copy that it missed counted as saved.

**Fix.** The check runs where a copy is replaced, and a copy counts as saved only if the drive confirms its version (`src/version_checker.rs`). `get` records the version of each
content that it has written at a path. Without a file ID, it looks for the etag in the path's history. If the lookup fails, `sync` waits, and `get` tries the file again or fails. Through a server that is cut off, `get` keeps the copy.
After a failed lookup the history is asked, which also answers if the record is lost.

One exception remains: a laptop that cannot ask the servers replaces a copy by a later version. It disconnects from restored servers, so it has such a version only after its
`state/` was replaced, and the documented first step is to copy its files. `get --consistency latest` makes no exception, and leaves no needless copy: it retries or fails.

| Option | Why not |
| --- | --- |
| No exception | Each offline `get -r` of a pinned tree would leave a `NAME.local-1` of every updated file, and `put -r` would save them. |
| Keep unconfirmed copies in a hidden directory | It needs a quota and a cleanup, and nobody would look there. |

**Cost.** One lookup for each file that `sync` replaces. Through a server that is cut off, `get` can leave needless copies, and `sync` waits. Once after the upgrade, `get` leaves a needless copy
of each changed file on a rotated backup disk, or in a replaced directory if no file ID was recorded. `get -r` hashes a changed file's copy twice.

**Regressions of the first fix.** It kept the copy after every failed lookup, so a restart of the peer during `get -r` left 40 needless copies of 600 files.
Model-run independent testing found that a `put` to a second path replaced the recorded file ID, which left needless copies in a replaced directory. It is now kept for each pair of paths.
It also found that a timeout between two answers of a quorum counted as proof of a lost record, so two outages made `sync` save a deleted file again; and that each offline `get` waited 3 s.
Only an answer counts now, and a laptop that reaches no server makes no lookup.
The peer also counted as cut off for 10 s after a failure, which skipped checks on a laptop and left needless copies on a server. Each file is now judged by the present status,
so through a site that is cut off each of the concurrent files waits 3 s.

**Also found.** The new test of an offline `get -r` failed at first: each changed file waited 10 s for a comparison that only an edited copy needs. With `--jobs 1`, six files took 63 s, and now take 3 s.

**Tests.** `tests/membership/restored_copies.rs`, and those in `src/version_checker.rs`. `offline_laptop_replaces_undone_save.py` is an expected failure for the exception.

**Regressions that are kept**, since the old fault lost data. `get -r` takes a server that is catching up for cut off, and left 2 to 55 needless copies of 300 or 400 files (`get_leaves_copies_after_server_restart.py`).
A record of 9eac810 for a copy that was also `put` elsewhere leaves one copy in a replaced directory. That case needs both releases, and has no test.
