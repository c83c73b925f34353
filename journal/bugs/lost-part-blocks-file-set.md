# After `recover`, a lost part made the rest of its file set unreadable

**Found by** model-run independent testing.

**Symptom.** A file with replicas on the survivors was listed as `lost` and gave 503, until the lost file of its set was deleted.

**Cause.** The visibility filter blocks a part while another is unavailable, and did not know that one may never return.

**Fix.** Once a drive has been recovered, a part with content that was saved only on removed servers blocks no other part, in reads or in pins.

**Cost.** If repair has moved such a part and its new holders are down, the other parts stay readable while it gives `unavailable`.

**Tests.** `intact_part_of_a_file_set_is_readable_after_a_recovery_that_lost_the_other`.
