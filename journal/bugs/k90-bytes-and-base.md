# The command line paired bytes with another copy's base

Found by model-run independent testing.

**Symptom.** `put -r` reverted saves that a concurrent `get` had fetched, and so did an old tree that was renamed back. `get` overwrote an edit saved during its check. `get -r` mixed file sets and kept another directory's content. `put -r` of a backup said "unchanged".

**Cause.** A base belonged to a path and was read long after the file was opened. `get` checked and renamed in two steps. `get -r` opened each newest version. "Unchanged" compared only the local side.

**Fix.** `get` removes the base before it exchanges the files, inspects what it displaced, and syncs the directory. `put` reads the base before and after opening. `get` records the source and creation time of its copy, and an older file has no base; an inode number would not survive an editor's save. `get -r` lists until no version up to one time is new, which ends also beside a busy log, and fetches those versions. `put -r` asks a quorum for each unedited file.

**Cost.** A second listing and a directory sync for each file in `get -r`; one quorum read for each file in `put -r`, which now exits with 3 beside a colleague's newer save. An old copy whose bytes are written into the fetched file, or that an editor replaces after it was moved back, cannot be told from an edit (`older_copy_that_an_editor_has_replaced_is_refused` is expected to fail).

**Test.** `older_copy_does_not_inherit_the_base_of_its_path`, `get_keeps_an_edit_that_is_saved_while_it_checks_the_copy`, `get_replaces_the_content_of_another_directory`, `get_has_all_parts_of_a_file_set_that_is_saved_meanwhile`, `put_of_a_backup_is_refused_or_restores_it`.
