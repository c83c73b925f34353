# A removal left a ticket valid

Found by model-run independent testing.

**Symptom.** Ben was removed and invited again. `member remove ben` printed "removed", and he then joined and read later files.

**Cause.** The name resolved to the member who was removed earlier, so nothing was committed, and only a rotation revoked tickets.

**Fix.** A removal first revokes the open tickets for those of its names that have no current member. Cost: one more round trip for a member's removal.

**Tests.** `removal_of_a_name_that_was_invited_again_revokes_its_ticket`.
