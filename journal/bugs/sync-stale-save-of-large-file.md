# A stale save of a large file left no conflict copy in a synchronized directory

**Found by** model-run independent testing.

**How it showed.** An editor that stayed open undid a colleague's change of a 9 MB file, after another program had read the newest version.

**Cause.** The user's own last version is presumed not to be the base, and a file over 8 MiB was never compared.

**Fix.** Files over 512 KiB are also compared by counts of line hashes, in bounded memory. A copy in every such case would have left one at each turn of two users. Compressed content such as gzip shares no lines, and stays undetected.

**Cost.** The first save after a colleague's reads both versions.

**Test.** `large_file_leaves_a_copy_only_if_the_save_undoes_the_colleagues_changes` in `tests/cli/sync_passes.rs`.
