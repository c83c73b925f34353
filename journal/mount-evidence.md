# The mount gathers evidence, and searches a file's lineage

**Problem.** The [client simulation](client-simulation.md) lost an edit in 176 of 1,000 schedules. The mount had one mechanism for each way in which content gets another file
ID: keys that followed moved directories, erased bases, a fallback for format 3, three rules for rotations, and a list of removals in memory.

**Invariant.** A colleague's saved edit survives in the file or a conflict copy, unless the replacer has read it, or has never had any version of that file.

**Decision.** `CallerHistory` records reads and saves, and `decide_save` decides. Three rules replace those mechanisms.

1. *Having a file is never erased.* If the user has no record of the replaced file, the mount searches the logs at its path and at each path from which it was renamed. A record of
   the exact version can refuse. Any other record of one of those names, a file below a directory that an ancestor has replaced, or a search that reaches its bound of 8 pages, causes a
   copy unless the replaced version was read. A rename transfers exactly what the user knew of the source.
2. *What takes a file's place is its replacement.* The predecessor comes from the drive: the deletion at the path, or the file that the user's own rename of a directory has moved.
   So a restart forgets nothing.
3. *A rename of content with no write of this user over the unchanged earlier file from the same name is no edit.*

| Option | Why not |
| --- | --- |
| Keep a hidden copy of every replaced version (a prototype) | It alerts nobody, and took 8.3 round trips in place of 5.7. It lost 16 refusals and copies that tests expect. |
| Copy a displaced file only when the user deletes it | An archived directory would never get a needless copy. But each `unlink` would search for a successor, the store would need names, and the user would learn of the conflict days later. Not built. |
| Judge a displaced file as it was at the time of the rename | It rests on a comparison of two machines' clocks. |
| Find a file's predecessor in a replaced directory by `at` | Clocks again, and one request for each name and directory. One record for each directory that the user has had a file in is coarser and needs neither. |
| Treat any file with the same name as had | `README` in another directory would get a copy, and a file that was never had must be replaced as by `cp`. |

## Wrong guesses

- The search was cached by etag alone. A refused save filled that cache while the record of the path still applied, and the rename of the directory then found neither (5 of 2,000 schedules).
- Directories that pass through one name, such as `old` or `other`, look like each other's successors. So a displaced file is not judged by its directory's lineage.
- `mkdir new; ...; mv new north`, and later `mkdir new` again, looks like `mv job old; mkdir job`. The rename now lists up to 8 directories, and a tree with only the user's own saves displaces nothing.
- Two history requests before each rotation made the rename of a log that changes constantly fail for 120 s. The repetition now finds them cached.

## Costs

- A user who generates a file again without reading a colleague's version leaves a copy, also of a text. That has the calls of the commonest stale save.
- Archiving a directory and reusing its name leaves a copy of each colleague's edit that the user has not read, since the archive may be deleted next. After a read, only bytes that undo the edit do.
- The first replacement of a colleague's file that the user has never had reads its history, and once that of each directory above it.
- The rename of a directory takes a lookup of its destination and at least one listing more. If it displaces a directory, each file with the same name is judged, 64 at a time and before the lock
  that blocks other changes. With 40 conflict copies at 60 ms, another write in the same directory waited 3.0 s.
- A rename that leaves a conflict copy is a transaction of three files, which a history does not show as a move.
