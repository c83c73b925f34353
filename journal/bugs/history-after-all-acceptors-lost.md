# `log` failed after a recovery without any acceptor of a directory

Found by model-run independent testing.

**Symptom.** After `recover` from servers that were no acceptors of a directory, `log` of its files timed out, also for versions saved since.

**Cause.** Only acceptors store history, so the earlier records were gone. A read of a range of versions waited until some acceptor had the first.

**Fix.** In a shard that a lossy recovery has merged, a read omits versions that no acceptor has, once a caught-up quorum has the head and every acceptor has
answered. A quorum's answers would suffice, but garbage collection uses the same read, so one wiped disk must not make a version look lost.

**Test.** `history_omits_the_versions_that_only_lost_acceptors_had`.
