# A failed WebDAV `MOVE` deleted its destination (K20)

Found by model-run independent testing.

**Symptom.** A `MOVE` over a directory deleted it, and then failed: for a lease on the source, for a lease on one member of the destination, or in an outage.

**Cause.** The destination was deleted first, file by file, as RFC 4918 describes.

**First fix.** A quorum confirmed the source's version and lease before the deletion. That left the other two triggers, and a test even expected 20 deleted files after a refused `MOVE`.

**Fix.** Nothing is deleted before the transfer has succeeded. The members' bases and leases are checked, the destination is renamed to `NAME (replaced version N)`, and it is
deleted afterwards, or renamed back after a failure. One transaction for both renames would need a new kind of directory move. So an outage between them leaves both directories whole, the old one under that name.

**Cost.** One quorum read for each member, and one move. The replaced files' histories are under the new name, or under the old one with `--at`.

**Tests.** `refused_move_keeps_the_directory_that_it_would_replace`, `failed_member_is_reported_with_207_after_the_last_deletion` and `move_over_a_directory_takes_effect_before_it_deletes_a_file`.
