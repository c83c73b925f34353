# An intact old version could not be read or restored while the newest was lost

**Found by** model-run independent testing, after a recovery.

**Cause.** A read by number found its log through the newest visible version. A peer that had never shown an older one had none.

**Fix.** If that fails and this peer's head is later than the requested version, the version is read from the acceptors.

**Cost.** Such a read first waits for its timeout.

**Test.** `old_version_is_found_although_the_newest_is_unavailable`.
