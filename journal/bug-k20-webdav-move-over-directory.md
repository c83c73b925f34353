# A refused WebDAV `MOVE` deleted its destination

Found by model-run independent testing.

**Symptom.** A `MOVE` over a directory deleted it, and then failed for a lease on the source.

**Cause.** Only the local view of the source was checked before the deletion.

**Fix.** A quorum confirms the source's version and lease first. Renaming the destination aside was rejected: its files' histories would end up under a temporary name. An outage between the two steps still leaves the destination deleted, as RFC 4918 allows.

**Cost.** Two quorum reads.

**Test.** `refused_move_keeps_the_directory_that_it_would_replace`.
