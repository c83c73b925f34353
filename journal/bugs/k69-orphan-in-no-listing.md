# A saved file was in no listing (K69)

**Found by** model-run independent testing. A directory was removed during an upload into it. The file stayed hidden if it or the directory's name was leased, if `lost+found` was a file,
or if all servers belonged to a reader.

**Cause.** The recovery had one method and one destination, and only servers ran it. It could also move live files of a directory that was created again meanwhile.

**Fix.** A leased file is copied, and deleted when its lease ends: only an admin may break a lease. A leased directory name leads to `lost+found`, which gets a suffix if it is
taken. Without a server that may write, laptops check their own writes. The directory's log is read again before each move.

**Cost.** On a drive whose servers are all readers, a laptop reads each directory that it writes to at a quorum about once a second.

**Test.** `testing/sim/src/scenarios/orphans.rs`.
