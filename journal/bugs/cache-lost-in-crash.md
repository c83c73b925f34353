# A file that was read just before a crash was unavailable offline

**Found by** model-run independent testing: after a kill and an offline restart, a laptop listed two files that it had just read as unavailable.

**Cause.** The read watermark was synced before the download. The index rows of the downloaded objects stayed in memory for up to 1 s, so a kill lost them, and the watermark ruled out the older version.

**Fix.** A laptop syncs new rows of its cache before it returns a file's last byte. The bytes are in the page cache, which outlives the process, and are verified at each read.

**Cost.** One sync of the redo log for each file that a laptop downloads. Servers do not pay it, since every push adds to their caches.

**Test.** `file_that_was_read_just_before_a_crash_is_readable_offline`.
