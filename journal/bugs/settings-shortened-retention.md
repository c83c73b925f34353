# `settings` shortened the retention without `--force`

**Found by** model-run independent testing of 77a53e7, on an admin's laptop that had missed an earlier increase.

**Cause.** The command compared the new period with the peer's own, old roster.

**Fix.** It first brings that roster up to date with a quorum. Two admins who change the period within one round trip can still miss each other.

**Test.** `peer_with_an_old_roster_does_not_shorten_the_retention_without_force`.
