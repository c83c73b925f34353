# A pinned version was unreadable after an upgrade or a recovery

**Found by** model-run independent testing.

**Symptom.** If the file had a newer version by then, offline reads gave 503 although the pin had the bytes.

**Cause.** Release 0.1.0 stored no entries of pinned versions, and a salvage discards them. The pin restored only those of newest versions.

**Fix.** A start takes them from the read watermarks, and the pin fetches the others from the history if their roots match. Salvaging the table would keep versions that a recovery has undone.

**Cost.** One more lookup for each pinned file at a start and at a full listing.

**Test.** `pinned_version_without_its_entry_stays_readable_offline_while_a_newer_one_is_unavailable`.
