# `ogr2ogr -append` replaced a GeoPackage after a colleague's rename of a directory

Model-run independent testing found it. About every third rename above the working directory left only the appended features.

**Cause.** SQLite opens the path from `getcwd`, which the kernel answers with the old name for up to 2 s. GDAL deletes what it cannot open, by the relative name.

**Fix.** For one timeout after the mount learns of such a move, a process with GDAL cannot delete a database below it. Watching for the failed `open` was rejected: if `getcwd` itself fails, no request arrives.

**Cost.** `ogr2ogr` fails in that window, and must be repeated.

**Test.** `gdal_cannot_delete_a_database_just_after_the_rename_of_its_working_directory`.
