# `purge` left the same bytes readable under an older key

**Found by** model-run independent testing of 77a53e7. After a removal, a restore or `chmod` encrypts a file again. Purging that version left the earlier one readable, with exit code 0.

**Cause.** A purge names one tree root, and the earlier version has another.

**Fix.** The route first compares the version with those of equal size under older keys, and purges the equal ones.

**Cost.** It reads the file's history and each such candidate.

**Test.** `purge_covers_the_same_bytes_under_an_older_key`.
