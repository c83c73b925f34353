# QGIS reported a refused commit of a KML layer as saved

Model-run independent testing found it. Two users had the layer loaded, and the second commit was stored nowhere.

**Cause.** GDAL truncates the file and writes it from memory, and ignores the `ESTALE` of that `open`.

**Fix.** For QGIS, the stale rewrite of a `.kml` or `.kmz` is saved with a conflict copy, as that of a GeoJSON layer is.

**Open.** The commit is still lost if the `open` fails because of a colleague's lease or an outage: the mount then never receives the bytes. Accepting the `open` without a lease was not tried.
A File Geodatabase that QGIS has loaded holds its lease, and GDAL reports the colleague's `EBUSY` as 0 features. No fix was tried.

**Tests.** `stale_commit_of_a_kml_layer_leaves_a_conflict_copy`. `mount_kml_commit_under_lease_is_lost.py` and `mount_geodatabase_viewer_blocks_colleague.py` are expected to fail.

[Later](../mount-last-close.md), the `open` was accepted without a lease.

**The File Geodatabase, traced.** Also for an update, GDAL 3.6 opens the catalog read-only, and a layer's table for writing only when the layer is first used. So the mount cannot fail the opening of the dataset.
Accepting the table's `open` without a lease would give the right count, but a commit would then meet its refusal in buffered writes, after changing other files. That was not tried.
