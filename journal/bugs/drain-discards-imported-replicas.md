# A draining server that had lost its database was removed with the last copies

**Found by** a model's reading of the code, and then reproduced on real processes.

**Symptom.** A drained server lost `metadata.sqlite`, and the others lost their packs. `peer remove` of that server succeeded within seconds, and all 32 files of which it had the last copy were unreadable. With its database intact, none was lost.

**Cause.** A server that has handed over its shards refused every new replica reference, also for the trees in its own imported packs. So its pass had nothing to copy, and its next sweep released the objects.
Its report also counted for its own removal while the import was still running. The same refusal applied to a tree that a restored disk keeps for a new name.

**Fix.** Such a server adopts the trees that it retains already. An adoption gives no receipt, and outdates the last pass. A draining server's report counts only when no import or adoption is pending.

**Cost.** The removal of that server waits until it has read all histories. `peer remove --lost` does not wait.

**Tests.** `retired_server_that_has_lost_its_references_hands_over_its_last_copies`, `drain_of_a_server_that_imports_its_packs_ends_only_after_the_import`.
