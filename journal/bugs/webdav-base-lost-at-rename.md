# A WebDAV base did not follow a colleague's rename

Found by model-run independent testing.

**Symptom.** A client read a file, and a colleague renamed and edited it. The client's stale save under the new name got 204.

**Cause.** A rename gives the file another ID, for which the client had no base.

**Fix.** Until a program saves the file under its name, a save or a removal follows the history through its moves. If the version that the program or the user knows last under an earlier name is in it, those bases apply.
Any known version would not do: an editor could then not replace a colleague's backup, which is an earlier file of the document's name.

**Cost.** One read of the history before a program's first save or removal of a file.

**Tests.** `base_follows_a_colleagues_rename_of_the_file` and `colleagues_backup_of_a_known_file_is_replaced_in_turns`.

**The same kind.** After the replacement of a directory, a base named a version of another history, which no comparison could read. It now has that file's ID (`stale_save_after_the_replacement_of_its_directory_keeps_the_colleagues_version`).
