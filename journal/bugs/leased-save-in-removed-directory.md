# A leased save into a removed directory was in no listing

**Found by** model-run independent testing. For a second or two, a colleague could take the directory's name, and the file then went to `lost+found`.

**Cause.** A write with a lease or an etag assumed that its directories exist. A lease of a missing file outlives their removal.

**Fix.** If a directory is missing, and a quorum shows that the write's preconditions hold, it creates the directory first. A renewal or a stale write creates none.

**Test.** `leased_save_creates_its_removed_directory_again`.
