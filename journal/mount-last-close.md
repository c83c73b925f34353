# A shared descriptor is saved at its last `close`

**Problem.** A shell ignores the result of its `close`. To report an error through the program of `program > file` in `dash`, the mount parsed the shell's script. Functions, subshells and
groups defeated that, and the output then stayed unsaved with exit code 0.

**Decision.** No script is read. A save whose error no program could see is marked in its unsaved edit, and retried on its original base. That is a failure in the `close` of a parent after its child's has
succeeded, during an exit, at the release of a mapping, or in GDAL's rewrite of a KML layer. An interrupted overwrite and a reported failure are never retried.

| Option | Result |
| --- | --- |
| Parse more of the shell's language | Each construct was another case, and safety rested on a program's name and text. |
| Save at each writer's `close`, as NFS does | A prototype fixed 1 script, broke 11 tests, and published partial output. |
| Retry every failed save | It would publish a commit that SQLite has rolled back. |

**Cost.** In `dash`, `program > file` is saved a moment later, and a failure in between has exit code 0 until the retry. `sync FILE` inside the redirection reports it.

The KML layer that [GDAL reported as saved](bugs/mount-kml-commit.md) now opens without its lease, so the mount receives the bytes. The library's name only makes the mount keep more.

## Faults that a local disk has too

Each was run once in a directory of the local disk, with the steps of its script, which is now deleted.

| Steps | On the mount | Locally |
| --- | --- | --- |
| Ctrl-C in `{ a; x=$(b); } > file` of an interactive `bash` | The output of `a` is saved | The file has the output of `a` |
| A worker of `b` in `{ a; b; } > file` gets `SIGINT`, and `b` exits with 130 | The same | The same |
| `cat` during another program's overwrite | `BBBBAAAA` | `BBBBAAAA` |
| `sync FILE` during an overwrite whose program is then killed | `part` is saved | The file has `part` |
| A launcher truncates and closes a file before its program writes | One version is empty | The file is empty meanwhile |
| `rsync` with a slow file between a `.dbf` and its `.shp` | A version has the new table and the old geometry | The directory has that state for 5 s |
| The journal of a finished commit is copied beside its database | The commit is rolled back, with a conflict copy | The commit is rolled back |

The shell's exit code after a failed `close` is also that of any file system. Users who overwrite a binary file in turns without reading it get conflict copies, because
[a stale save has the same calls](mount-evidence.md#costs).
