# An upload replaced a colleague's version that the user had only viewed

Found by model-run independent testing of 7e1bf71.

**Symptom.** A user uploaded a file, downloaded a colleague's next version to look at it, edited the uploaded file again, and uploaded that. It was saved with no question and no copy.

**Cause.** The page took the last download for the base. The mount and WebDAV also compare the content with the user's last save.

**Fix.** The page has the peer make that same comparison, and asks the user if the upload undoes the colleague's changes. Asking after every such download was rejected, since that is how people take turns.
Files over 8 MiB are not compared, as in the other interfaces.

**Cost.** Such an upload crosses the connection to the peer twice.

**Test.** "an edit of the last upload is a conflict, although the colleague's version was downloaded" in `uploads.test.js`.
