# A pinned file was unreadable offline after a save that renames the old version out of the pin

**Found by** model-run independent testing, with a pin of one file and a program that saves behind `plan.bak`.

**Cause.** The pin kept a name's last version for its next file only after a deletion, or a move within the pin.

**Fix.** It keeps it after any move. While the move out of the pin is the name's newest version, no read gets the kept one. Nor does any once a client has seen that move, which independent testing found missing in the first fix. The event of a deletion now counts as seeing it, too.

**Cost.** Such content is retained 20 s longer.

**Test.** `file_whose_backup_copy_leaves_the_pin_keeps_its_pinned_version_offline`.

Three more cases have [fixes of their own](pinned-file-unreadable-after-change.md).
