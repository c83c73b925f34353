# Three calls got `stale_lease` wrongly

**Found by** model-run independent testing.

| Call | Cause | Fix |
| --- | --- | --- |
| The keyed retry of a release | The key was dropped. | The release commits under a request ID from the key and the epoch. |
| A move of a leased file to a path that a colleague has leased | The header's epoch went to `to` whenever that was leased. | If it is stale there, it is tried for `from`. The reply is `lease_held`. |
| The creation of a leased file after a file has taken its directory's name | Any path that could not be entered counted as an ended lease. | The reply is `path_conflict`. |

A renewal or release by a path that no longer leads to the leased file still gets `stale_lease`. The peer cannot tell from the path whether that lease has ended, and the holder can save nothing there.

**Cost.** Such a move takes two attempts.

**Tests.** `the_keyed_retry_of_a_release_gets_the_first_result`, `a_live_lease_is_not_reported_as_stale`.
