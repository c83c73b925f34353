# Bugs found in gossip and the readiness gate

| Found by | Symptom | Cause | Fix | Regression test |
| --- | --- | --- | --- | --- |
| Random faults on real peers, `field` profile, seed 17 | Just after a partition, a server showed the target of a move, and a 404 without a version for its source. | The gate required the other parts of a transaction, but not the directories above them. The source's directory had been created during the partition. | The gate fetches, or waits for, every ancestor of every part. | `part_waits_for_the_directories_of_the_other` |
