# `VACUUM` and shrinking commits left a needless conflict copy

Model-run independent testing found both, as regressions of [the rule for `.backup`](mount-stale-copies.md).

**Cause.** These commits rewrite every page, as a stale backup does, and a comparison of pages proves nothing after that.

**Fix.** If the new content has a later schema cookie, the three versions are compared by their rows, their schema and two header fields. A save leaves no copy if it has every row that the colleague has added, and none that the newest version lacks.

**A regression of the fix.** At first any other row was allowed. An independent test then undid a colleague's `DELETE` with a stale copy whose rows had one more column.

A second test showed that a stale copy undid a colleague's exchange of two rows, in a table without an integer key. Each table that remains must now have the newest version's rows in their order.
A third test undid a change of row IDs alone. If the colleague's change does not show in the rows, the pages now decide, as before the fix.

**Limit.** As for all comparisons, a database over 8 MiB still leaves the copy.

**Test.** `commit_on_the_newest_version_that_rewrites_every_page_leaves_no_conflict_copy`.
