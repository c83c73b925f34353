# A stale save of a gzip file replaced a colleague's save

**Found by** model-run independent testing.

**How it showed.** An editor without a lock file saved its old buffer after another program had read the fetched version. There was no conflict copy.

**Cause.** Compressed bytes cannot be compared.

**Fix.** gzip files, and ZIP archives of any size, are compared after decompression. Other encodings remain open: nothing in the directory tells that save from an edit of the newest version, and a copy for each would end taking turns.

**Cost.** Decompression of three versions in the first save after a colleague's.

**Test.** `gzip_file_leaves_a_copy_only_after_a_stale_save`, and for the rest `known_issue_stale_save_in_an_unknown_encoding_leaves_no_copy`, in `tests/cli/sync_passes.rs`.
