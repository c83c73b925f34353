# A WebDAV client was stale against its own save

Found by model-run independent testing.

**Symptom.** After a connection closed during a `PUT`, every repetition got 412 naming the same user.

**Cause.** The cancelled handler never recorded the saved version.

**Fix.** A single write runs in its own task. Before it, the row gets the modification time that the save will have, which identifies the version after an unknown outcome.

**Cost.** A time from `X-OC-Mtime` gets a fraction of a second.

**Test.** `own_save_without_a_reply_does_not_make_the_client_stale`.
