# Nothing said that a peer of 0.1.0 needs an upgrade

**Found by** model-run independent testing.

**Symptom.** Against upgraded servers, an old laptop reported only unreachable servers and advised `peer remove --lost`. The servers reported nothing.

**Cause.** The server closes the connection with that reason, but 0.1.0 shows it in no `status` and only in debug logs. That program cannot change.

**Fix.** A peer that refuses a handshake for its version names the other in `status`, as `peers_outdated`, and no longer advises `--lost` for it.

**Cost.** None.

**Test.** `peer_with_an_obsolete_version_is_told_to_upgrade`.
