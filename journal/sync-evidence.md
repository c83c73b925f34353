# The evidence that `sync` gives to `decide_save`

## Problem

`sync` decided by itself whether a save needs a conflict copy, and its evidence ended whenever a file left its path. In the client simulator
the engine lost an unread edit in 2 of the first 100 schedules. In both, a colleague had edited and renamed a file between two passes, so that it arrived
as a new one. A stale save in several passes (`mv plan plan.bak`, a new `plan`, `rm plan.bak`) lost one too, which the simulator cannot show, because it runs no pass within a step.

## Rule

Evidence belongs to the path and to the file, and survives a departure from either.

| Event | Evidence |
| --- | --- |
| A file leaves its path, on either side | Its versions are stored for 30 days, and pass to the next file that is fetched there. |
| A colleague has renamed it | The drive's history names the new file, which gets them too. |
| The user has removed it | A new file at the path is compared with it, as soon as no local path has the old one: at the creation, or at the later deletion. The copy is in that transaction. |
| The user moves another entry to that path | The move becomes a save and a deletion, because a move compares nothing. |
| A save has not read its base, such as an append | The older versions stay possible. |

`executor/evidence.rs` turns that into likelihoods, and `executor/rows` adds comparisons. Neither decides. The comparisons by rows stay, since the shared ones stop at 8 MiB,
and tests expect the copies that only rows justify. A shapefile whose base is not known to have been read is now doubtful; before, that lack of evidence removed the doubt.

Rejected by reasoning: comparing at the creation also while the renamed file exists, which leaves a copy at each rotation of a log; and adding copies after
the saves, which needs no special case for moves but leaves a window without the copy.

## Figures

`MESHDRIVE_CLIENT_SEEDS=0..600 cargo test --workspace --bin meshdrive sync::simulation -- --nocapture`, with single passes on a real directory. Half of the documents are opaque.

| Engine | Schedules | Lost edits | Current saves with a copy |
| --- | --- | --- | --- |
| Before | 100 | 2 | 67 of 800 |
| After | 600 | 0 | 506 of 4,719 |

## What failed

- A removed file was first matched by its content. An equal file elsewhere then counted as its backup, and an expected copy was missing. It is matched by its file number.

## Costs

- One read of the history for each fetched deletion.
- A rotation that compresses the log (`mv log log.1; gzip log.1`) deletes a colleague's possibly unread version, and leaves a copy.
- A save by rename takes the access time of the replaced file with it. `cat f; mv new f` and `mv new f` then leave the same directory, so a save that cannot be shown to have
  the colleague's changes gets a copy in both. Such a pass exits with 0. A hard link would keep the time, but `gzip` refuses a file with two links and editors change
  their method. An open descriptor keeps a disk from being unmounted, and does not last between passes.

## Inherent

After a read of the newest version, two stale saves leave no copy, because a current save can leave the same bytes and times:

- Content that no comparison decodes. Any bytes can be an edit of the newest version.
- An older database that is copied back and then updated in the colleague's rows. `older_database_that_equals_a_current_edit_is_saved_as_inferred` builds both histories,
  and `cmp` finds the files equal.

A copy in both histories would be one at every turn. The version is saved as `inferred`, with the member whose version it replaced.
