# An undone volume's number and name were reused

**Found by** model-run testing of restores, on real processes.

## How it showed

A restore from backups undoes a volume's row. The next volume gets its number, which is part of each directory ID.

1. An undone save of `bids/prices` was saved again as `client/prices`, where a guest read it.
2. If two closed volumes were created again in another order, their undone saves never returned.
3. A user's next save in the undone closed volume `hr` created an ordinary directory that every member read. A volume needs a name without a history, so `hr` could never be created again.

## Cause

`Resaver::find_directory_path` took a number that the current roster has for the same volume. And no rule concerned the name: only the resaver refused it, and no undone change told the admin.

## Fix

**A volume's name identifies it across roster branches, and its number does not.**

- The batch that hands over an undone head records the name of its volume. `HeadStore::find_undone_volume` returns that name if the number has another or none.
  The resaver then takes the path from the name and the undone directories, and neither reads nor marks the logs that have the same IDs.
  Callers: `find_parent`, `save_unit`, `restore_version`, `describe_saves` and `is_foreign`.
- The creation of a closed volume is a `Revocation`, since it takes a name from everyone else. It reaches the servers and the admins like the others. Until the name is a closed volume's again, or an admin
  dismisses the change, `check_volume_write` refuses it. Every write and the destination of every move pass that check.

## Options

| Option | Why not |
| --- | --- |
| Tell the branch by the key that opens the manifest | Open volumes share the drive key. |
| Tell it by the version's epoch | This was the first plan. Each new home begins in the initial epoch, on both branches. |
| Random volume numbers | A number is the index of its row, in stored IDs. |
| Create the volume again automatically | Its list may name members, groups and sites that only the discarded branch has. |

## Cost and limits

One row of about 60 bytes for each undone head in a volume, which is never deleted. A refused write reads the roster once at a quorum.
A volume that returns under another number gets no markers. A second holder then recognizes the save by its lineage, and makes a conflict copy if it was changed since.
A peer that never knew of the closed volume can still take its name, and the undone saves then stay reported on their laptop.

## Tests

`testing/sim/src/scenarios/access/undone_volumes.rs`.
