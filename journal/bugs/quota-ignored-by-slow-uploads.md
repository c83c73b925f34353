# Slow uploads were saved long after their volume was full

Found by model-run independent testing.

**Symptom.** Three peers saved 27 MiB in a quota of 10 MiB, two of them 18 s after the volume had become full.

**Cause.** At the commit, `try_reserve_quota` accepted the reservation from the upload's start, of which other peers know nothing.

**Fix.** It compares the known usage with the quota on every call. If the reservation no longer fits, a server is asked, as for a new write.

**Cost.** No message while there is room. An upload can now be refused at its end.

**Test.** `upload_is_refused_if_another_peer_fills_the_volume_before_its_end`.
