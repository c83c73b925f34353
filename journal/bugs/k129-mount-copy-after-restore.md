# The mount's copy by reference saved other content, or failed in an outage

Found by model-run testing (K129, and the `cp` of K149).

**Symptom.** A program held a file open across a restore of all servers, and a colleague's save reused its version number. `copy_file_range` then saved the colleague's content.
At a cut-off site, `cp` of a pinned file into the home failed after 31 s.

**Cause.** The copy named its source by file ID and number. It also needed the source's history, and never fell back to the bytes that its peer had.

**Fix.** `POST /v1/restores` takes `source_etag`, which `save_copy` checks against the version that it copies. If the source is not found or not reachable, the mount uploads the content, which it reads by etag.
After a restore the peer no longer returns the undone version, so that copy fails with `ESTALE`. The first form of the test expected it to succeed.

**Options.** The mount could compare the etag first and copy afterwards, but it can be paused between the two. Conflict copies and tree restores also name sources by number.
The first are in one transaction with the etag of that version, and the second are not changed: they copy moments after their listing.

**Test.** `copy_saves_no_other_content_after_a_restore_reuses_the_version_number_of_its_source`. The fallback in an outage has only its black-box case.
