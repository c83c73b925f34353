# A listing showed a moved file under two names (K29)

**Found by** model-run independent testing, in about 1 of 400 listings under partitions.

**Cause.** A peer had some records of a file's moves and lacked others. A name whose transaction was not known whole was listed as unavailable, beside the file's earlier name. A deleted name was listed too.

**Fix.** A deleted name is left out once its move's destination is shown. If a listing has a name with an unknown transaction, and two of its entries have the same content and time, it fails with `unavailable`.

**Rejected.** Hiding the new name would drop a file that the move has replaced, and `sync` would delete it. Failing for every unknown transaction would make a directory with one half-arrived file set
unlistable during a whole partition.

**Cost.** Such a directory cannot be listed with `local` until the missing record arrives. `offline` listings and pins still get both names. So does a file that was moved and then changed.

**Test.** `cut_off_server_never_lists_a_moved_file_under_two_names`, for every subset of the records of three moves.
