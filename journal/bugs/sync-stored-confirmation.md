# An offline `--confirm` allowed a later mass change

**Found by** model-run independent testing.

**How it showed.** Files that were deleted after the answer were deleted on the drive without a pause.

**Cause.** The answer waited for the next complete plan, and applied to whatever that held.

**Fix.** It applies only if all held changes existed when it arrived. A process that has to wait for its peer observes nothing, so it drops the answer with a warning.

**Cost.** The answer must sometimes be repeated.

**Test.** `confirmation_without_a_peer_does_not_apply_to_later_deletions` in `tests/cli/sync_processes.rs`.
