# `VACUUM` and shrinking commits left a needless conflict copy

Model-run independent testing found both, as regressions of [the rule for `.backup`](bug-mount-stale-copies.md).

**Cause.** These commits rewrite every page, as a stale backup does, and a comparison of pages proves nothing after that.

**Fix.** If the new content has a later schema cookie, the three versions are compared by their rows, their schema and two header fields. A save that has every addition and every removal of the colleague leaves no copy.

**Limit.** As for all comparisons, a database over 8 MiB still leaves the copy.

**Test.** `commit_on_the_newest_version_that_rewrites_every_page_leaves_no_conflict_copy`.
