# A write changed the file in a moved directory (K71)

**Found by** model-run independent testing. A peer missed `mv job archive` for 2 s. Its later overwrites, deletes, creates and leases of `job/x` succeeded, and changed `archive/x`.

**Cause.** Parents were resolved from local heads, and a commit asks a quorum only about the file's own log. A `latest` read asked about each
component, but at different instants.

**Fix.** Every write resolves its parents at a quorum after the call begins, as one snapshot. A first version compared the directories' versions, so that
frequent attribute changes starved a distant peer; it now compares their IDs and last moves. The parts of a file set and both ends of a move
must agree on the directories that they share. The check cannot run beside a fast proposal, because two votes may already force a decision.

**Cost.** One more round trip for each write and lease call below the root directory, and a quorum for the shard of every directory on the path.
A `latest` read that finds a version unknown to its peer takes a second round trip. Two tests of round trips now expect the extra one.

**Test.** `no_write_of_a_peer_that_missed_a_move_changes_the_moved_directory`, `latest_read_returns_no_version_that_was_saved_after_its_directory_moved`.
The simulator checks the path of every saved write, and its profile "moved directories" has each kind of write beside moves.
