# Keeping moved files in a pin caused wrong reads and pins that never completed

**Found by** model-run independent testing, of the fixes for [moves](k94-pin-unreadable-after-move.md) and [file sets](k95-pin-state-is-torn.md). No release had these bugs.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After `mv maps old; mv staging maps`, a connected peer could not read `maps/`. | The client fetches content with `consistency=offline`, and such reads were redirected to `old/`. | The redirection is removed. |
| Offline reads of `maps/` returned later edits and deletions in `old/`. | The redirection read the live directory, not the pin's rows. | The same. |
| The new tree never fit, although `old/` was deleted. | The previous tree was retained until the new one was complete. | It is released at once. |
| A file never fit after another was renamed and deleted. | The renamed file was retained until every new file was local. | It does not wait for a file that is blocked on space. |
| A pin with a whole file set reported `pin_no_space`. | One part's download recorded both, and the other still waited for space. | A blocked file whose version is recorded is retried without space. |

Exempting reads with `version` from the redirection would have left the wrong answers. A correct fallback needs a snapshot of the previous tree's names and versions, which the pin [now stores](k94-pin-unreadable-after-move.md).

**Tests.** `reads_of_a_replaced_directory_never_return_the_archived_one` in `tests/drive/pinned_versions.rs`. The two `pin_releases_` tests and
`pin_completes_a_file_set_that_fits_only_once` in `tests/cluster/bad_environment/pin_space.rs`.
