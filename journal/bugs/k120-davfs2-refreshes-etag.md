# K120: a stale save through davfs2 replaced a colleague's edit

**Found by** model-run testing.

**How it showed.** With davfs2 1.6.1, `cp` of an edit of an older copy replaced the colleague's version, with no conflict copy. It did so after the user's read and after the user's own save.

**Cause.** davfs2 fetches the newest version when a file is opened for writing, and sends that etag in `If-Match`. WebDAV took it for a base that the user had named.

**Options.**
- Distrust every client's etag. A program that does name its base would get needless copies, against the documented rule.
- Refuse such a save. davfs2 uploads after `close` has returned, so no program would see the refusal.

**Fix.** For a client whose `User-Agent` is davfs2, `gather_asserted_evidence` collects the usual evidence, and `decide_save` may add a conflict copy. The etag is still a precondition. The name only makes the peer more careful.

**Cost.** Such a save costs what one without an etag does: a read of the history, and a comparison of up to 8 MiB if the user has had an older version.

**Test.** `etag_that_davfs2_fetches_for_a_write_is_no_base_of_the_user`. One model-run script with the real davfs2 showed both losses before the fix, and after it both copies and none for three turns.
