# `get -r` mixed an edited shapefile with a colleague's parts

**Found by** model-run independent testing.

**How it showed.** It replaced the `.dbf` and kept the edited `.shp`. The next `put -r` published geometries with other features' attributes.

**Cause.** Each file was decided alone.

**Fix.** If one local part is edited and the drive has new content for any, all parts are set aside under one number. The same holds for a database with its journal or log.

**Cost.** The parts of a unit are fetched in turn.

**Test.** `get_keeps_an_edited_unit_apart_from_a_colleagues_parts` in `tests/cli/trees.rs`.
