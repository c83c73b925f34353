# A pin kept files that had left it

**Found by** model-run testing: a differential test of laptops (K133, and its `pin_size` differences), and the generated traces of the simulator.

**A set with several deletions.** After a shapefile was moved out of a pin, the mount listed its parts until a restart. `retire_file` took the set's other tombstones for successors, so each retired file waited for the others.
`record_tombstone` waited for the download of a deleted part, too, so the set stayed deferred. Now a part that is itself a deletion succeeds no file and needs no download. Each remaining successor has a later version than the
tombstone that names it, so the waits cannot form a cycle. A secondary part names only its primary, so the successors come from `list_other_parts`.

**A directory that leaves just after a change in it.** A complete pin counted and kept files outside its path. The pin lists its tree again when a directory leaves. The event of a file whose path was resolved before that move could
reach the new stream, and no later event removed the file. Now the follower takes no event, and keeps no downloaded part, if both its own listing and the stored heads have that directory outside the pin. Either test alone was rejected on paper:
the listing lacks a new directory until its event, and the heads include intents that may be aborted. 4 of 450 generated traces had failed this way.

**Cost.** None in messages.

**Tests.** `pin_releases_the_files_that_one_set_has_deleted` and `pin_drops_a_file_that_changes_just_before_its_directory_leaves`. The mount's other stale listings are in [K132's file](k132-withheld-version-gets-no-event.md).
