# `put -r` saved a database apart from its journal

Found by model-run independent testing.

**Symptom.** A reader could get a database without its hot journal, or with an outdated one. The parts of a shapefile were saved separately too.

**Cause.** Each file was one write.

**Fix.** A unit's changed parts and its main file are one file set. A stored journal or log that the local database has consumed is deleted in that set.

**Cost.** An unchanged main file gets a new version with its parts.

**Test.** `put_saves_a_database_with_its_journal_and_a_shapefile_as_one`.

Testing of that change found three more cases. `get` left a deleted log beside the new database, and `put` left the stored log if the local one had been
truncated (`outdated_log_stays_beside_no_database`). The main file's new version displaced a colleague's local edit of it, so `get -r` now keeps an edit whose
base has the newest content (`version_with_the_same_content_displaces_no_edit_and_makes_no_copy_stale`).
