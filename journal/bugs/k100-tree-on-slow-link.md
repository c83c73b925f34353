# `get -r` failed on a slow link

Found by model-run independent testing.

**Symptom.** With `upload_limit = "32KB/s"`, `get -r` of 1,500 small files exited with 5 after about 600.

**Cause.** The lookups of 512 concurrent files queue on the uplink for longer than their timeout, and each failure was final.

**Fix.** `get -r` and `put -r` repeat a file after an outage, 16 at once, while any file still succeeds. The peer's own deadlines are unchanged.

**Cost.** A tree with an unavailable file fails up to 4 timeouts later.

**Test.** `overloaded_batch_completes_and_a_lost_file_fails`.
