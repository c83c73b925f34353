# Removals that waited for others, or hit a replacement

Found by model-run independent testing.

**Symptom.** `--lost` for a stolen server waited for the retirement of another, while the stolen one read new files. A repeated request removed the replacement that had
taken the name. `join` left an existing directory at mode 0755.

**Cause.** Pending removals were merged and finished only as a whole. Removals ignored `Idempotency-Key`. Only a new directory got its mode.

**Fix.** A waiting call finishes its own part of the pending removal, and the servers finish the lost servers' part. The key determines the roster record's request ID, and a
repetition waits for that record. Provisioning makes a directory private if it is open to all. Cost: overlapping removals may rotate the key once each.

**Tests.** `lost_server_does_not_wait_for_the_replicas_of_another_removal`, `removal_that_is_repeated_with_its_key_spares_a_new_bearer_of_the_name`, and
`join_in_an_open_directory_can_be_repeated_and_a_server_replaces_its_roster_file`.
