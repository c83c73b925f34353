# A pinned file was unreadable offline until its successor was downloaded

**Found by** model-run independent testing, of the [fix for backup copies](pin-drops-file-moved-to-backup.md).

| Trigger | Cause | Fix |
| --- | --- | --- |
| A file is moved to another pin and changed, while the laptop is off. | The first pin gives up the old name, and the second has no version of the new one. | The version that the move has saved has the pinned content. It becomes the pinned version of the new name. |
| A file is renamed and changed, and a `GET` of its old name gives 404. | The old name must not return after that. | The same. |
| A directory is moved away, created again, and then filled. | The empty directory counted as downloaded, which ended the previous tree. | A new directory without files does not end a previous tree for 20 s. |

The moved version is pinned only when the old name is unreadable anyway, so no read that succeeded before changes. It takes up to 2 s, and covers one move. It is not pinned once a client has listed a later version.

**Rejected.** Holding the previous tree for 20 s whatever the new directory contains would give an offline laptop the old files although it has all new ones.

**Cost.** After `mv d old; mkdir d`, a pin is incomplete until `d` has a file, for at most 20 s. A moved and changed file costs one history request.

**Tests.** `file_that_is_moved_to_another_pin_and_changed_is_readable_offline`, `changed_file_whose_old_name_was_not_found_is_readable_offline_under_its_new_name`,
`directory_that_is_filled_after_it_has_replaced_another_keeps_the_previous_tree`.

## Open: a client has seen the new directory

Let a colleague swap a pinned directory for one whose download takes a minute. After 10 s a client lists the path on the connected laptop. Then the link is lost, and it reads a file of that listing offline.

| The listing shows | The offline read gives | That breaks |
| --- | --- | --- |
| The previous tree | The old file | Visibility within 5 s, on every connected peer with a pin and for as long as the download takes |
| The new directory | The old file | Reads never go backward: the client has seen the swap, and the old file has another `file_id` |
| The new directory | An error | Offline reads of a complete pin |

The peer cannot know at the listing whether the link will be lost, and the new bytes cannot have arrived. So no rule keeps all three. The first two rows are wrong answers, and the second was
[reported as one](previous-tree-after-listing.md). The peer gives the error, and its pin is not `complete` meanwhile. (`pinned_file_is_unreadable_after_listing.py`)
