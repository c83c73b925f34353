# `sync` exchanged parts of a shapefile under a reader in a container

**Found by** model-run independent testing.

**How it showed.** A program had the shapefile open through a bind mount. `sync` exchanged the `.shp`, found the reader, reverted that, and tried again each second. Some opens got parts of two versions.

**Cause.** `is_any_file_open` compared the targets in `/proc/PID/fd` with its own spelling of the paths. The write lease, which finds every reader, was taken only after the exchange.

**Fix.** `is_any_file_open` compares device and inode numbers, from `statx` with `AT_STATX_DONT_SYNC`, so that another program's dead network mount cannot block it.
That misses other users' processes and mappings, so `replace_files` also tries a write lease on each old part before it exchanges several. It does not keep the lease: a blocked `open` would get the old file beside the new others.

**Cost.** A `statx` in place of each `readlink`. An open with `O_NONBLOCK` can fail for microseconds longer while several parts are replaced.

**Test.** `no_part_is_exchanged_while_a_reader_without_a_visible_descriptor_has_the_shapefile` in `tests/cli/sync_datasets.rs`, and `file_is_open_also_under_another_name`.
