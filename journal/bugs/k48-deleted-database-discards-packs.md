# A server whose database was deleted discarded its packs

**Found by** model-run independent testing.

**Symptom.** After the deletion of `metadata.sqlite`, a server deleted its intact packs at the start. They can be the last copies.

**Cause.** Packs have no framing, and the locations of their objects and the replica references were only in the database.

**Fix.** Each pack has a list of its retained members in `state/chunks-index/`. An empty index is filled from those lists. The server then gives a replica reference to each
tree that a head or a history names and that it retains, or that another holder asks about. It does not sweep until that search has ended.

Framing inside the packs would not have covered the existing ones. Finding the objects' ends by hashing takes about one hash for each byte.

**Cost.** One unsynced append of 48 bytes for each object with each sync of a pack, and a file for each pack. The recovery reads all histories once.
Packs of an earlier release get their lists when they are [verified](holes-in-restored-packs.md), so they are not protected before that.

**Tests.** `last_copies_outlive_the_deletion_of_their_database`, `packs_of_an_earlier_release_are_verified_once_and_then_outlive_the_database`.
