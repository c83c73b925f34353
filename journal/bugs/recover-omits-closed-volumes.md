# `recover` claimed files that it could not read

**Found by** model-run testing, twice independently, on real processes.

## How it showed

`recover` printed "The servers have the content of every file" and exited with 0, while files were lost in a closed volume that did not list the admin.
One such home also stopped the continuation of all other homes, whose files were then printed as lost.

## Cause

`report_losses` walks the listings, which hide such a volume. `roll_back_files` failed on the first group that it could not read.

## Fix

**The summary claims only what was checked.** `recover` reports each volume of `list_unreadable_volumes` as an error, as `get -r` and `restore -r` do. That, or any failed listing, replaces the claim, and sets
`complete` to false in the JSON summary. The plan of the rollbacks omits the hidden groups, and a repetition after `volume grant` continues them.

An admin's laptop has every key, so `recover` could read the volume. That was rejected: it would print names and save files without an entry that `audit` shows.

## Cost

One local call for each closed volume. The command exits with 6 until the admin has an entry in each.

## Test

`recovery_names_a_closed_home_that_it_cannot_read_and_continues_the_others` in `tests/membership/lost_home.rs`.
