# `seekdir` on the mount continued with other entries

Found by model-run testing.

**Cause.** An open directory kept only its current page. A seek to an earlier one listed the directory again, from the cache that the first pass had filled. That is sorted by name, while pages follow the name hashes.

**Fix.** An open directory keeps the name and type of each entry that it has passed, until it is rewound. So an offset always means one entry. Bypassing the cache would have fixed only directories that do not change.

**Cost.** About 32 bytes and the name for each passed entry, while the directory is open.

**Test.** `fixed/mount_seekdir_skips_entries.py`.
