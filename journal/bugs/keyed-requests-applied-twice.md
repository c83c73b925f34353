# Keyed requests that recorded nothing, or could not find their record

**Found by** model-run independent testing.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The retry of `DELETE` or `POST /v1/trees` removed or reverted a colleague's later save. | The key was dropped, and each call made a new plan. | An internal log for each key stores the first call's start time, and its report once nothing has failed. |
| The retry of `PUT /v1/dirs` of an existing directory created it again after its removal or move. | Nothing was committed. | It commits a no-op with its request ID. |
| The retry of a saved restore got 404 after its source was purged. | The source was read before the request ID was looked up. | If the source cannot be read, the log is searched for the request. |

Independent testing of that fix found two faults in the retry of an incomplete tree request. It deleted another directory that had been moved to the path, and now gets `path_conflict`. An
undeletion that could not go on reported success, and now returns its error.

A key on each write of a tree was rejected: it does not cover files that the first call did not see.

**Cost.** A keyed tree request adds two records and three round trips. A stored report of over 16 KiB lacks its `changes`. A keyed creation of an existing directory adds one record.

**Tests.** `retry_of_a_tree_request_changes_no_later_save`, `retry_of_the_creation_of_an_existing_directory_creates_nothing`,
`purge_covers_the_source_of_a_restore_whose_retry_still_gets_its_result`.
