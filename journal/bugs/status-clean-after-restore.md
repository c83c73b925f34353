# `status` reported no problem after a restore had lost files

**Found by** model-run independent testing.

**Symptom.** All holders of some files were restored from snapshots of running servers. The files gave 503, and no server reported `content_unavailable`.

**Cause.** The search for lost files began only after 3 disks had lost a checkpoint. That was taken once for each boot, so every snapshot of the boot had it.

**Fix.** Each restart counts as a possible loss. More frequent checkpoints would not do, because the servers that remember them may be restored too.

**Cost.** After every third restart, each server asks the holders about the newest versions in its shards.

**Test.** `file_whose_holders_were_all_restored_from_snapshots_of_their_last_boot_is_reported`.
