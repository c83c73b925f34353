# One failed copy stopped garbage collection

Found by model-run independent testing.

**Symptom.** A full server refused a copy, and a client later read a range of that file through it. The server never freed space again.

**Cause.** The failed copy left a replica reference, and the read cached its root but not the pages below. Each sweep ended at the first missing page.

**Fix.** Only a page that was retained stops a sweep. See [the quarantine](k67-last-copy-discarded.md). The other half of this report, a
disk full of cache that refused saves, no longer reproduced.

**Cost.** None.

**Test.** `failed_copy_with_a_cached_root_does_not_stop_sweeps`.
