# Servers that had all lost their records started an empty drive

Found by model-run independent testing.

**Symptom.** Every server was restored from a copy that was made while it ran. Each found its database corrupt and set it aside. `status` then had no problem,
saved files gave 404, and `get -r /` exited with 0 and no file. Deleting every `state/` did the same.

**Cause.** An acceptor of a shard's first generation needs no predecessor, so a cold start of five empty ones looked like the drive's first start.

**Fix.** Servers rewrite `roster`, which is outside `state/`, after the drive's first change. An acceptor that starts from such a file without stored state votes only
after it has merged the state of one that has any, as in every later generation. If none has, the shard waits and `status` names the remedy.
Refusing already when a quorum is empty was not built: the remaining acceptors nearly always have every head, and the drive would stop for nothing.
Cost: deleting every `state/` no longer resets a drive; found a new one.

**Tests.** `shard_of_a_used_drive_waits_until_one_acceptor_has_its_state`, `servers_that_have_all_lost_their_state_do_not_show_an_empty_drive`.
