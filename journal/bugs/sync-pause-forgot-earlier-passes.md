# The pause for mass changes forgot earlier passes

**Found by** model-run independent testing.

**How it showed.** Three runs of `sync --once` deleted 27 of 30 files within a minute.

**Cause.** The changes of the last minute were only in memory.

**Fix.** A process stores them when it ends.

**Cost.** None.

**Test.** `deletions_of_consecutive_passes_count_together` in `tests/cli/sync_safeguards.rs`.
