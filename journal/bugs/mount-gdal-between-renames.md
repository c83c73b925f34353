# Two `ogr2ogr -append` runs lost a FlatGeobuf dataset

Model-run independent testing found it. One found no file between the other's two renames, and created a new dataset. The next update replaced the backup that had the old one.

**Cause.** On a WAN that gap lasts several round trips, and the path has no lease in it.

**Fix.** A process with GDAL cannot create a file while its `.ogr_bak` exists. Keeping the old path's lease after each rename was not built: it adds a round trip to every save by rename.

**Cost.** One more round trip for each file that GDAL creates. A backup that a crash has left must be renamed or deleted first.

**Test.** `gdal_creates_no_dataset_between_the_two_renames_of_a_colleagues_update`.
