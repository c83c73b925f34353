# `put` gave up while its peer caught up

Found by model-run independent testing.

**Symptom.** `put LOCAL PATH` exited with 5 after one timeout, and `put LOCAL DIRECTORY/` succeeded.

**Cause.** The lookup of the destination was outside the retries.

**Fix.** Lookups before a write are retried like the write.

**Cost.** None.

**Test.** `lookup_before_a_save_waits_for_a_peer_that_is_catching_up`.
