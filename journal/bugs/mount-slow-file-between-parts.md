# `rsync` saves a shapefile's table before its geometry

Model-run independent testing found it. The headers of both states agree, and `sites.pdf` takes 5 s between `sites.dbf` and `sites.shp`. It is not fixed.

**Cause.** A part with a matching header waits beyond 2 s only while `rsync` receives another part. [Waiting for any file of the directory](mount-copied-shapefiles.md) delayed every table until the exit.

**Attempt.** `rsync` transfers a directory in the order of its names, so a part was made to wait while the temporary file belonged to a name between the `.dbf` and the `.shx`. That kept the shapefile whole.
It was undone, because `table_that_matches_the_other_parts_is_saved_while_rsync_copies_another_file` then failed: a table that alone had changed stayed unsaved, with its lease held, for the 200 s of the other file.

Until that file is complete, `rsync` makes the same calls whether or not the geometry follows. So every rule either splits the first case or delays the second without a bound.

**Test.** `mount_slow_copy_splits_shapefile.py` is expected to fail.
