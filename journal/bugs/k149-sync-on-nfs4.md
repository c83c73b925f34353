# On NFS 4, `sync` took every file for open

**Found by** model-run independent testing, with a seccomp filter in place of an NFS client.

**How it showed.** `sync` saved and replaced nothing, and `--once` exited with 0.

**Cause.** The NFS 4 and SMB clients refuse `F_SETLEASE` with `EAGAIN` unless the server has delegated the file. `open_with_lease` took that for a conflicting descriptor.

**Fix.** On those file systems, by `fstatfs`, `EAGAIN` means that the system does not answer, as the documents already said. A control lease on a new file was rejected: a server may delegate a new file and no old one.

**Cost.** One `fstatfs` for each open file.

**Test.** None in the project, whose test machines have no NFS client. The tester's script passes when `strace -e inject=fstatfs:poke_exit=@arg2=6969000000000000` also gives it the magic number of NFS.
Without that it still fails, since its file system says that it is ext4. Nothing was run on real NFS.
