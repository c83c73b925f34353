# A `latest` listing showed a moved file as unavailable under its old name

**Found by** model-run independent testing, on a laptop after servers were replaced, with a retention period of 10 s.

**Cause.** A part of a move or file set passes only if the others pass or are superseded. The laptop judged that by its stored head of the other part, which it refreshed only if it was missing.
A head that had been pushed once stayed at the move's version, whose content was collected or not copied to the new servers after a later save. A live part of a file set was blocked likewise.

**Fix.** Before another part's content blocks a version, the peer refreshes that part's head: at a quorum for a `latest` read, and otherwise from its servers.

**Cost.** One lookup for a part whose content is unavailable.

**Test.** `part_passes_if_the_stored_head_of_the_other_is_superseded_and_collected`.
