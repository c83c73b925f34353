# Listings had a moved file twice, or were refused needlessly

**Found by** model-run independent testing, and the review of [the first fix](k29-moved-file-under-two-names.md).

| Symptom | Cause | Fix |
| --- | --- | --- |
| A page had a renamed file under two names. | The moves between them passed through logs outside the page. | Entries that agree in all that a move copies are refreshed and read again, until none has changed. |
| A cut-off server listed both names of a file that was moved to a deleted name and changed. | Only a name without any version counted as new. | So does one whose deletion this start has seen. |
| A cut-off server refused a directory with a half-arrived move. | Any earlier move of that name counted as a possible second name. | The known moves are traced. Only an unknown one, or a source that is still listed, refuses. |

**Cost.** A listing with a moved file opens each manifest once more. If it has such equal entries, it takes one more round trip.

**Tests.** `page_with_a_cursor_has_a_renamed_file_once`, `cut_off_server_lists_a_file_once_that_was_moved_to_a_deleted_name_and_changed`,
`cut_off_server_lists_a_directory_if_it_knows_the_origin_of_a_partly_moved_file`.

## A missed arrival

A cut-off server refused a directory if it had missed the move of a file into it, and had only the tombstone of its move out. If this start has seen the name absent just before the missed move, the listing
now omits it. That is the state before both moves, whichever name was their source. The name may have become absent by a move, if all parts of that are known.
The first attempt also omitted the name when the arrival was known, so that the file was in no directory; `cut_off_server_lists_a_directory_if_it_knows_the_origin_of_a_partly_moved_file` caught it.
(`cut_off_server_lists_a_directory_if_it_has_missed_that_origin`)

## Open

A version names its log's previous move only by number. A cut-off peer that lacks that move has the same records whether its source is a listed name or lies elsewhere.
If the name was not known to be absent, the peer refuses if the file was moved on or is unchanged, and otherwise keeps both names, the new one as unavailable. (`cut_off_server_lists_a_moved_and_changed_file_once`)

Refusing in that case too was tried, and passed that test. It also refused a directory in which a file from another directory had replaced one and was then changed, for the whole partition.
The listing that it prevents has exactly the names from before the move, so it was undone. An exact rule needs the move's source in every later version.

With names that are used again, a cut-off server omits a renamed file in about 1 of 1,000 listings, also at 9eac810 (`cut_off_server_omits_renamed_file.py`). That had no attempt.
