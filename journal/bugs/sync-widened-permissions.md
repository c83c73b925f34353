# A fetched version made a private file readable

**Found by** model-run independent testing.

**How it showed.** A file with mode 0600 had 0644 after a colleague's save.

**Cause.** The new file got the mode of the drive's version.

**Fix.** The group and others get no permission that the replaced file lacked, from the creation of the temporary file on.

**Cost.** None.

**Test.** `fetched_version_of_a_private_file_stays_private` in `tests/cli/sync_safeguards.rs`.
