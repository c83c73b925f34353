# A rename in a synchronized directory split a leased shapefile

**Found by** model-run independent testing.

**How it showed.** While a colleague held the lease of `roads.shp`, the other parts were renamed on the drive, and the `.shp` stayed alone.

**Cause.** Parts were moved one at a time, and a move checks only the lease of its own file.

**Fix.** Several renamed parts are saved in one transaction and deleted in another, both with the main file. A single part is moved only if no colleague holds the lease of either `.shp`.

**Cost.** A renamed shapefile is uploaded again, its history stays at the old name, and its parts count toward a mass deletion.

**Test.** `rename_does_not_split_a_shapefile_whose_lease_a_colleague_holds` in `tests/cli/sync_passes.rs`.
