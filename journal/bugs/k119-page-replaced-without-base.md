# The page replaced a shapefile's new part, and an upload with a similar name

**Found by** model-run independent testing.

**How it showed.** A restore of a shapefile replaced a save that was made during its question. Of two uploads whose names differ in case or Unicode form, the second replaced the first, and both showed "Saved".

**Cause.** `restore_shapefile` took the newest version of each part as its base. The history dialog named a base for the selected part only, so it had the same fault for the other parts.
The browser's record of an upload is kept by the folded path, so the second local file passed for an edit of the first.

**Fix.** The route requires the etags that the parts had before the user's decision, and replaces no other version. Both callers, `restoreTree` and `restoreVersion`, get them from `listPartEtags`.
The record has the local spelling of the last upload, and `classifyBase` lets only that spelling, or a download in the drive's spelling, continue it. Any other gets the question "This name exists".

**Options.** The stored plan of the question has etags too, but only of the selected part. A check for equal names within one selection would miss two selections.

**Cost.** 8 lookups when the history of a shapefile's part is opened, or 8 quorum reads before the question. One question after a local file or its directory is renamed only in case.

**Test.** The last two tests of `frontends/http/web/tests/history.test.js`, and "an upload does not continue one whose name differs …" in `uploads.test.js`.
