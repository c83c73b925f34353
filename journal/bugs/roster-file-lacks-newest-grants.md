# After two restores, no peer had the newest drive key

Found by the simulator: seed 509439 at 458644e4 broke `Recovery`. Saves answered `catching_up` for good.

**Invariant.** The log with which a peer leaves a branch has the grants of its newest rotation.

**Cause.** A laptop had abridged a rotation because of a later one, which a restore undid. It built its new roster file from its own records before the fork, and fetched the grants only into its database.
A second restore took all databases back to before that rotation, and left the roster file. The servers took the abridged record from the laptop, and nobody had its grants.

**Fix.** `leave_branch` asks the holder of the other branch for those grants, and reads further pages while the newest rotation is abridged. It goes on without them only if that holder lacks them too.
`restore_grants` checks the hash, for the stored log and for the new file.

**Options.** Refusing a page that ends in an abridged rotation would cover every source, but a long log needs such pages.

**Open.** A backup or a roster file that is written between two pages of a catch-up can end in an abridged rotation too. It matters only if a restore makes it the sole source of that record. No schedule has shown it.

**Cost.** One whole rotation in the reply, about 83 bytes for each peer, and a round trip for each further page.

**Test.** `roster_file_of_a_peer_that_changed_its_branch_has_the_newest_grants`.
