# A crashed writer, or one long path, stopped the catalog for everyone

**Found by** model-run independent testing.

**Invariant.** The state of one log never fails a query about others.

## Undecided intents

**How it showed.** After a laptop was killed during 48 file sets, `du` and `/v1/changes` gave 429 for the whole drive.

**Cause.** A held log stayed in the change queue, because its entry can advance without a new head. An answer needs a pass of under 1,024 rows, and undecided intents stay for an hour.
`sync_scope` also refused above 4,096 held logs.

**Fix.** `write_log`, the one function that advances a held log, queues the change in the same batch. The catalog deletes every row that it has applied. `sync_scope` reads the held logs in pages.

**Options.** A larger cut would hold the view's lock, and so all saves, in proportion to the held logs. Aborting intents sooner would abort slow uploads, and only shorten the outage.

**Cost.** One more queue row for each part of a transaction, on the three catalog servers. Each query still checks all held logs until their intents are aborted.

## A path above 4,096 bytes

**How it showed.** A rename made a deleted file's path too long. `/v1/changes` and searches with `deleted=true` then gave 400 for good.

**Cause.** The catalog built the paths of its replies with the function that validates requests.

**Fix.** It uses `join_unbounded`, and the paths of a version and of a search result are deserialized without the limit. Requests keep it.

**Options.** Omitting the entry would make the list incomplete without saying so. Refusing the move cannot be complete, since its check stops at 10,000 entries.

**Open.** A walk, which stands in when no catalog answers, still fails at such a path, and names it.

**Tests.** `undecided_file_sets_of_a_crashed_writer_stop_no_query` and `path_that_a_move_has_made_too_long_is_listed_with_the_others` in `testing/sim/src/scenarios/catalogs.rs`.
