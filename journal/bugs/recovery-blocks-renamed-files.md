# After a recovery, renamed files were unreadable on new servers

**Found by** model-run independent testing.

**Symptom.** All 5 acceptors of a directory were lost. On the replacements, each file that had ever been moved gave 503, also its later versions.

**Cause.** A version is shown only once the file's earlier moves and file sets are known. Those were lost with the history, and every later version names them.

**Fix.** Where the acceptors' history omits a part as lost, the peer stores a link to the next version that may be one, and goes on there.

**Cost.** None.

**Test.** `history_omits_the_versions_that_only_lost_acceptors_had`.
