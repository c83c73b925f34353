# On the page, a cancelled download counted as a read

**Found by** model-run independent testing.

**How it showed.** A user began to download a colleague's version, cancelled that, and uploaded an edit of an older one. For 11 of 18 texts it replaced the colleague's without a copy.
In a browser with no record of the file it always did.

**Cause.** `compare_upload` gave the last upload the likelihood `Unlikely`, which an `Inconclusive` comparison or omitted lines do not raise to a doubt. Without a last upload, the page compared nothing.

**Fix.** A download is no evidence against an older version. `compare_upload` always passes `Possible` to `decide_save`, so only a comparison that finds all changes avoids the copy.
Without a last upload, the older version is the last one with other content: an edit of any earlier version lacks that change too. The only caller is `Upload.#chooseBase`.
The page asks in no case in which it did not before, so taking turns is still never refused.

**Options.** The peer could record that it has sent the last byte of a link, but socket buffers take a small file whole before the user declines the browser's dialog. A page that fetches the file itself does not see that dialog either.
So a cancelled and a finished download look the same.

**Cost.** A needless copy if a user rewrites the colleague's change, and for the first upload from a browser onto a file with earlier content that cannot be compared, such as one over 8 MiB.
That first upload also sends up to 8 MiB twice to its own peer, which reads one page of history and two versions.

**Test.** "a cancelled download is no read" (2) and "taking turns leaves no copy …" in `frontends/http/web/tests/uploads.test.js`. An older test uploaded the text "merged", without the colleague's addition, after a download and expected no copy.
Those are the calls of this bug, so its text now has the addition.
