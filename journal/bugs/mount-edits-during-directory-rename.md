# A directory's rename refused shapefile edits, and broke `getcwd`

Model-run independent testing found the first two rows. Reading the code found the others.

| How it showed | Cause | Fix |
|---|---|---|
| The user's own rename left an open edit unsaved | The rename gave each open part a lease, which blocked the edit's own | It skips the parts |
| `open` of a part failed during a colleague's rename | The kernel repeats an `open` once, and each part needs that repetition to get the edit's inode | The mount follows the directory and repeats the step itself |
| A new shapefile at the old path could join the moved edit | Edits were found by path | They are found by directory ID and name |
| `getcwd` failed until the next `cd`, and so did SQLite and `rsync` | A lookup of the old name unlinked the directory's inode, and one of the new name created a second inode | A lookup that reveals a move updates the first inode |

SQLite and `rsync` keep the path from `getcwd`. They still fail if the rename reaches the mount while they run, as they do on a local disk.

**Cost.** The first lookup of a directory that a colleague has moved or removed takes a round trip.

**Tests.** `edit_of_a_shapefile_follows_the_users_own_rename_and_leaves_the_old_path_free`, `shapefile_is_edited_during_a_colleagues_renames`, `open_directory_gets_its_new_path_whichever_name_is_looked_up_first`, and the renames of the applications test.
