# Which version an edit rests on

## Problem

The mount, WebDAV and the command line each inferred a save's base in their own way, and failed in opposite directions.

| Interface | Rule | Failure |
| --- | --- | --- |
| Mount | The version that the process, else its parent, session or any process, last opened | `cp -f`, `install` and `tar` unlink first, which erased the base. Any later `open` refreshed it, so QGIS and GDAL, which reopen the file while saving, replaced a colleague's save. |
| WebDAV | The version first read, until a read follows a refusal | LibreOffice users who took turns got 412 on every retry. |
| Command line | The etag of each local copy | Right, except that a colleague's `chmod` changed the etag. |

No order of reads tells a reload from an indexer's read. So the rule has a third outcome, the conflict copy, and the work
was in making it rare without making it unsafe.

## Evidence from content

| Option | Result |
| --- | --- |
| None: always copy if both versions were read | Safe. Everyone who looks at a file before their turn gets a copy. |
| The candidate that the new bytes are closer to | Unsafe, by counterexample: two people append "measured by ben today" and "measured by ana today". The stale edit is closer to the colleague's version. |
| Sets of words | Unsafe, by counterexample: both change a 0 to a 1, in different rows. |
| Each hunk of the colleague's diff is found in the edit | Chosen. The seeded test requires over 1,700 of 2,000 current one-line edits to be recognized, and no stale one. |

Wrong guesses in the chosen option:

- The seeded test at once found a stale edit that passed: both deleted one of two adjacent, similar lines. Deletions now
  count only if the edit distances add up.
- A hunk had to appear contiguously. QGIS sorts its entries, and put one user's key inside the other's hunk. That current
  edit was then classed as stale, as a corrected typo in a colleague's sentence would have been. Insertions are now
  allowed, one for each four words, and an edit counts as stale only if it is no closer to the newest version.
- Raw bytes say nothing about a ZIP archive, and LibreOffice rewrites styles and metadata in each save, so only its text counts.

## Evidence from programs

- What the saving process has read refuses a save (it never read the newest version), but never clears one.
- LibreOffice reads its own `.odt` again after each save. Turns that replaced the text then left 2 copies in 4 turns. The
  deletion of its lock file now ends that read, as `UNLOCK` does.
- Editors overwrite `name~` blindly, and a colleague's editor does too. Judging those files would refuse a turn, so they
  are exempt.
- A refusal after `unlink` would leave no file, so a stale creation gets a copy instead.
- rclone deletes its target after a failed upload. A refusal therefore also marks the client, so that its `DELETE` is refused.

## Storage

The mount's snapshot file held 16,384 files and ended with the boot, while a local copy outlives both. It is now SQLite. The
kernel's page cache hides reads, so it is dropped at a process's first `open` of each version; that cost was not measured.
The command line's table already was the first row of the rule, and is unchanged.

## Found with more programs

- LibreOffice reads its own lock file. Once a colleague had created and deleted it too, each turn counted as a stale creation and left a copy of the lock file.
- Two users of one git working tree were refused `COMMIT_EDITMSG`, and a conflict copy under `refs/` made `git gc` fail. git's own files now follow only its process's reads.
- Reading one byte through a descriptor for updating cleared any stale content that was then written through it. Such a save is now compared too.
- GDAL uses the same temporary names in each save, so a QGIS session's second turn left copies of `l.geojson.tmp`. Their creation is no longer judged.

## QGIS

A session that saved a project without a title, loaded a colleague's version with one and replaced that title left a copy. Its bytes are those of a stale
save. We had assumed that its reads are too, but `strace` of QGIS 3.22 shows otherwise: a save reads a `.qgs` only while `.qgs~` is open, and never reads a `.qgz`.

| Evidence of a load | Verdict |
| --- | --- |
| Any program reads the newest version twice | Not built. GDAL opens a file several times in one save. |
| Any other read by QGIS, with no comparison afterwards | Not built. One process can also read a project that it does not load, as for a preview. |
| **That read, and the edit has other content at each of the colleague's changes** | Chosen. Four turns in each format left no copy, against one before. An added element never counts as rewritten, since two users' new entries stand at one position. |

QGIS opens a GeoJSON layer for updating when it loads it, so a viewer held the lease and colleagues could not edit. The plan was to take the lease at the
commit and refuse a stale one. With `ESTALE` injected by `strace` into its reads, its writes or its renames, `commitChanges` returned success in every case, for an added
feature and for a changed attribute. Only `open` can refuse. So a loaded layer holds no lease, and its stale commit is saved with a conflict copy.

The same rule for CSV and GeoJSONSeq left conflict copies while taking turns: QGIS does not close those files at a commit, so the change stayed a draft without a lease.
They keep the lease, and so does FlatGeobuf.
