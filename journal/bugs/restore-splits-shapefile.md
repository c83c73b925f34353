# A restore or a move split a shapefile

Found by model-run independent testing.

**Symptom.** `restore sites.shp`, also on the web page, left the newer `.dbf`. A move of all parts on the page or in WebDAV could be refused for only some.

**Cause.** Each part was one request.

**Fix.** A restore of the `.shp`, `.shx` or `.dbf` is one file set with all parts that differ. A version selects the state before the transaction that replaced it; the state at its own save, as independent testing showed, undoes later edits of other parts. If it or another part was replaced alone, each other part must have had only one content during its lifetime.
Otherwise the restore needs a time: choosing the nearest save, or by the headers, would be a guess. A version that would delete one of the three parts is refused too. An undeletion replaces nothing, and stays one file.

The page checks all selected parts before it moves or deletes the first, and WebDAV refuses to remove a part if it would refuse another. An outage can still stop a move between two parts, with an error.
WebDAV has one request for each part, and a file set of copies and deletions would end the parts' histories.

The page also took a part for current if its version was no higher than the last known one, as after a recovery or in a replaced directory. It now compares only the contents.

**Cost.** Up to 16 reads for a restore, and three lookups for a part's removal.

**Tests.** `tests/cli/shapefile_restores.rs`, `no_part_of_a_shapefile_is_moved_while_another_one_would_be_refused`, and the tests of the page with "shapefile" in their names.
