# After a repair, idle servers keep surplus copies and go on moving shares

Open. Found by one failure of `fixed/collection_goes_on_after_failed_copy.py` in CI.

**Symptom.** After a repair with a full disk, six idle servers with 8 files of 2 MB retained 55 to 61 MB instead of 48, and their bytes kept changing for the 90 s of the measurement. That was so in 7 of 8 runs, before and after this release's repair changes.
The script required a sum below 55.3 MB, and passed whenever a dip reached that: 4 of 8 runs.

**Wrong guess.** A regression of the second-site rule. The earlier build failed 3 of 4 runs, and the later one 1 of 4.

**Cause.** Not traced. A share is a tenth or a fifth of a server's part there, and the threshold is 5%, so moves may overshoot. That alone is not enough: with the same files and no fault, copying ended within 15 s in 3 runs, and within 30 s after two restarts in one.

**The script.** Its subject is [K103](k103-failed-copy-stops-collection.md), a server that frees nothing. The sum also measured this bug. It now requires that *each* server retains less than one copy of all kept files, after the
affected one has retained 8 MiB more than that. A reviewer found that weaker for a partial leak, so it then deletes those files too, and requires a sum below 1 MiB.
`cases/surplus_stays_after_repair.py` is for this bug.
