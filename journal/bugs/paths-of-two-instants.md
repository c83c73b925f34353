# A file set or move reached one directory through two names

**Found by** the fault test's swaps of directories. During `mv right left`, a set of `right/f` and `left/f` got 400 "appears twice in the file set". With different names, both parts
would have gone into one directory.

**Cause.** Each path was resolved at its own instant, and only the directories that both paths share were compared.

**Fix.** After the last path, a quorum confirms that no earlier link has moved. A move then resolves both again, and a set fails with `unavailable`. A name that has never been part of a
move has always led to one directory, so it needs no confirmation. The retry of a saved set is no longer checked for repeated logs.

**Cost.** One more round trip for a move between directories, or a part in another directory, if one of those was ever moved.

**Tests.** `parts_of_a_file_set_never_reach_one_directory_through_two_names`, `retry_of_a_file_set_gets_its_result_after_its_directories_were_swapped`.
`move_into_itself_through_an_old_path_is_refused` relied on the bug to reach the check for cycles, and now expects `not_found`. `move_into_a_directory_that_has_just_moved_below_it_is_refused` reaches that check.
