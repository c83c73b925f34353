# `get -r` duplicated a directory whose letter case had changed

Found by model-run independent testing.

**Symptom.** The local tree had both spellings, and `put -r` then refused both.

**Cause.** `get -r` looked only for the drive's spelling.

**Fix.** It renames the copy that an earlier transfer recorded, and moves its records.

**Cost.** One read of each directory that lacks an entry.

**Test.** `get_follows_a_change_of_case_and_keeps_the_edits`.
