# WebDAV and the web page saved some parts of a stale shapefile

Found by model-run independent testing of 7e1bf71.

**Symptom.** A colleague changed only the `.dbf`. `rclone copy`, or an upload, of an older edited copy was refused for the `.dbf`, and saved the `.shp` and `.shx`. Features then had other features' attributes.

**Cause.** Each part was judged by its own base.

**Fix.** A part is stale if the user's base of the `.shp`, `.shx` or `.dbf` is. These clients still save the parts one at a time, since no request says which belong together.

**Cost.** Up to three lookups for each part.

**Tests.** `no_part_of_a_shapefile_is_saved_while_another_one_is_stale`, and "every part of a shapefile is a conflict if one is stale" in `uploads.test.js`.

**The same kind.** WebDAV saved, moved and deleted the other parts while a colleague held the lease of the `.shp`. It now asks for that lease first (`lease_of_a_shapefile_covers_all_of_its_parts`).

**A regression of the fix.** WebDAV refused a current edit of the `.dbf` because another program of the user had once read the `.shp`. Counting only the saving program's bases then let a stale copy pass that another program had downloaded.
Now the program's bases count if it has read the saved part, and otherwise the user's. `.prj` and `.cpg` are exempt.
