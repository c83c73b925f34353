# `put -r` saved a database apart from its journal

Found by model-run independent testing.

**Symptom.** A reader could get a database without its hot journal, or with an outdated one. The parts of a shapefile were saved separately too.

**Cause.** Each file was one write.

**Fix.** A unit's changed parts and its main file are one file set. A stored journal or log that the local database has consumed is deleted in that set.

**Cost.** An unchanged main file gets a new version with its parts.

**Test.** `put_saves_a_database_with_its_journal_and_a_shapefile_as_one`.
