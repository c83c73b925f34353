# Listings had a moved file twice, or were refused needlessly

**Found by** model-run independent testing, and the review of [the first fix](bug-k29-moved-file-under-two-names.md).

| Symptom | Cause | Fix |
| --- | --- | --- |
| A page had a renamed file under two names. | The moves between them passed through logs outside the page. | Entries that agree in all that a move copies are refreshed and read again, until none has changed. |
| A cut-off server listed both names of a file that was moved to a deleted name and changed. | Only a name without any version counted as new. | So does one whose deletion this start has seen. |
| A cut-off server refused a directory with a half-arrived move. | Any earlier move of that name counted as a possible second name. | The known moves are traced. Only an unknown one, or a source that is still listed, refuses. |

**Cost.** A listing with a moved file opens each manifest once more. If it has such equal entries, it takes one more round trip.

**Tests.** `page_with_a_cursor_has_a_renamed_file_once`, `cut_off_server_lists_a_file_once_that_was_moved_to_a_deleted_name_and_changed`,
`cut_off_server_lists_a_directory_if_it_knows_the_origin_of_a_partly_moved_file`.

## Open

A version names its log's previous move only by number. A cut-off peer that lacks that move has the same records whether its source is a listed name or lies elsewhere.
The first history needs a refusal, and the second a listing. The peer refuses if the file was moved on or is unchanged, and otherwise keeps both names, the new one as unavailable.
(`cut_off_server_lists_a_moved_and_changed_file_once`, `cut_off_server_lists_a_directory_if_it_has_missed_that_origin`)

A laptop that has just received a reply and then hears nothing for 2 s may be disconnected, or behind a full queue. The first needs the stored listing, and the second [must not get it](bug-k79-slow-listing.md).
So it refuses a call whose timeout ends that soon. (`listing_refused_just_after_disconnection.py`)
