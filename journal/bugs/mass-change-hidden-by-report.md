# A peer's report hid the mass changes of its files

Found by model-run independent testing.

**Symptom.** For 7 days after ana's reported bulk update, ben could overwrite all of those files without a report.

**Cause.** To exempt restores, the detector exempted every change of a reported peer's version.

**Fix.** A series remembers the root objects that it has replaced. An overwrite is exempt only if it brings one of them back, and each file that is restored at a free
path exempts one deletion. The roots are in memory, at most 1,000,000.

**Rejected.** Exempting admins' peers would hide ransomware on an admin's laptop. Without any exemption, `status` would suggest undoing each restore.

**Cost.** 32 bytes for each root, and the set's overhead. A restore after a new key or after a restart of the servers is reported as a mass change.

**Test.** `changes_of_a_reported_peers_files_count_unless_they_restore_them`. The restore in `mass_change_excludes_earlier_work_and_its_restore` saved new content, which
is this bug. It now saves the replaced content.
