# A rename made a pin give up its only readable version

**Found by** model-run independent testing.

**Symptom.** The newest version did not fit. After a rename of the file or of the pinned directory, the old one was gone too.

**Cause.** A pin of a new path began empty, and its predecessor ended at its first problem. A renamed file was released whenever any file was blocked.

**Fix.** The new pin begins with its predecessor's versions, and that ends only once the new one has each of them. Retired files and previous trees are released early only if
that lets a blocked file fit.

**Cost.** None.

**Test.** `renamed_file_and_directory_keep_their_pinned_version_if_the_newest_does_not_fit`.
