# A save below 2,000 missing directories had no reply

**Found by** model-run testing (K155).

**Symptom.** The save had no reply in 53 s, while the servers sent 880 MB. `rm -r` of a tree 200 deep had none in 28 s.

**Cause.** Each record names all its ancestors, so 2,000 directories have 40 MB of records, which go to each server several times. Each decided group of 32 restarted the timeout.
Each new directory also asked for a grant in the log of each ancestor, although no write can claim a path of more than 32.

**Options.** Omitting those grants was not enough: there was still no reply in 30 s. A shorter list of ancestors would hide a save from the mark of a tree request. A limit on the depth would refuse paths that are valid today.

**Fix.** No grants are requested for such a path. The creation of a path's directories has one deadline, and then fails as `unavailable` with the number that exist. A retry continues from there.

**Cost.** A path whose directories take longer than the timeout needs several calls.

**Tests.** `save_below_very_many_missing_directories_ends_near_its_timeout_and_a_retry_continues`, and `save_below_many_missing_directories_hangs.py`.

**Open.** The deletion of a tree 200 deep still took 51 s, with a debug build on a busy machine. Each removal below the 32nd level confirms its whole path at quorums, so the requests grow with the square of the depth.
`tests/known_issues/cases/deep_tree_deletion_is_slow.py` shows it: 184 requests for each of 100 nested directories, and 10 for each of 100 siblings.
