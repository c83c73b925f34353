# A dead extra disk went on counting as replicas

Found by model-run independent testing.

**Symptom.** After a file system in `extra_disks` had failed, `status` stayed clean and nothing was repaired.

**Cause.** The regular check compared only file lengths, which the kernel still reported from its cache.

**Fix.** Each second a server reads one byte of a pseudo-random replica. After a failure it probes every pack, and quarantines the copies that cannot be read.

**Cost.** One small read a second on each server.

**Test.** `one_probe_quarantines_all_copies_on_a_failed_disk`.
