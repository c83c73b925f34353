# Moves were guessed from sizes and times

Found by model-run testing (K136).

**How it showed.** `/v1/changes` omitted the deletions of a file set of more than 6 parts, and `/v1/usage` counted moved files as retained. A history ended at a move that set the time.
`log` named the root as the destination once that directory was replaced. After a member's removal, a `chmod` counted as new content.

**Cause.** The catalog and the histories each inferred a move, differently, from a transaction's other parts, of which a large set names only one. New keys gave the same bytes another content ID, except in a copy.

**Invariant.** Both ends of a move name each other, and the same bytes keep their content ID.

**Fix.** `namespace/move_links.rs`. `MovePlan` and `FileSetPlan` write a `MoveLink` into both manifests, with the path of the other directory. In a file set, a move is a deletion with a copy of the deleted content; any other deletion says that it is none.
`find_counterpart` and the catalog read the link, and infer only for versions of earlier releases. `copy_version`, which moves, copies and changes of attributes all call, keeps the content ID.

| Option | Verdict |
| --- | --- |
| One shared inference | An empty file with a new time has nothing to compare. |
| A link in the clear | Servers of a closed volume need none, and it would change the signed encoding. |
| Derive a replaced directory's path | Its ID is a hash, and no head names it any more. |

**Cost.** About 37 bytes in each end, and the other directory's path. A history reads one version less for each move. The catalog at first trusted the link alone, and hid a deletion whose copy a restore had undone; an existing scenario showed that. A file set that uploads a deleted file's bytes again is no longer shown as a move.

**Remaining.** Moves from before 0.4.0 are still inferred. A link whose other end is collected gives no path. A move between volumes is a copy and a deletion.

**Tests.** In `fixed/`: `changes_omit_deletions_of_large_file_set`, `usage_counts_move_with_modification_time`, `history_ends_at_move_with_modification_time`, `usage_counts_chmod_after_member_removal`, `log_names_root_as_move_destination`.
