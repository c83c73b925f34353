# WebDAV lost bases and locks when a directory was moved

Found by model-run independent testing.

**Symptom.** A stale save got 204 after a colleague's rename, after the client's own `MOVE`, and after a crash that followed it. A lock stayed on the old path.

**Cause.** Bases and locks were keyed by path alone, and a client's own move took its rows away without a sync.

**Fix.** Each base is stored by path and by file ID, and the path's row wins if it describes another file. An own move copies the rows and syncs them. A lock's path follows its file ID, and a lost lease is acquired again where that file is.

**Cost.** Two more rows for each file that a client reads.

**Test.** `tests/webdav/moved_directories.rs`.
