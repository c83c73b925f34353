# A removal waited for another server's search of all histories

**Found by** model-run independent testing, of the [fix for deleted databases](k48-deleted-database-discards-packs.md). No release had this bug.

**Symptom.** After one server's database was salvaged, the removal of an unreachable one waited until that search had ended. The verification of packs after an upgrade had the same effect.

**Cause.** Both made the server's pass count as outdated, which a removal checks too.

**Fix.** They only make `status` show `checking_replicas`. The search reads 16 histories at once.

**Cost.** None.

**Test.** `removal_does_not_wait_for_a_server_that_imports_its_packs`.
