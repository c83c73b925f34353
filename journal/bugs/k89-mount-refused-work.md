# The mount refused a logger because of its own save, and an edit of many ranges

Model-run independent testing found it. After a save with an unknown outcome, or an `unsaved retry`, every later `fsync` failed with `ESTALE`. 300,000 one-byte writes failed with `EFBIG`.

**Cause.** The draft kept its old base. All ranges went into one line of JSON.

**Fix.** A draft records the size and modification time of each failed save, and continues on a version from its own peer that has them. Reusing the idempotency key was rejected: a kept edit with
newer content would then pass for applied. Above 65,536 ranges the whole file is sent.

**Test.** `logger_continues_after_the_retry_of_its_kept_edit` and `scattered_writes_are_saved`.
