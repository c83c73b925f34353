# A read error or a corrupt index page discarded the last copy

Found by model-run independent testing.

**Symptom.** Two seconds of `EIO` made a server forget intact chunks for good. One flipped bit in a root page made a sweep release the chunks below it.

**Cause.** The store deleted an object's index row after one failed read. The sweep took a tree without its root for one that was never stored.

**Fix.** A retained copy that fails is quarantined: it does not count, but keeps its row and its pack until it reads again, is replaced by a
synced copy, or is released. So the row of a page tells the sweep whether the page was ever retained. If so, an unreadable page stops the sweep.
If not, the tree is a failed copy, and is skipped. Treating `EIO` as harmless was rejected: a bad sector would count as a replica for ever.

**Cost.** A pack with a quarantined object is not compacted. A server frees no space while a retained index page is unreadable on all holders.

**Test.** `retained_copy_counts_again_after_a_passing_read_error`, `compaction_keeps_the_pack_of_an_unreadable_copy`,
`sweep_spares_the_chunks_below_a_corrupt_root_page`.
