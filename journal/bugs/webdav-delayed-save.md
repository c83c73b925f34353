# A delayed WebDAV save replaced later ones

Found by model-run independent testing.

**Symptom.** Edits were lost in a load run whose proxy delayed writes without an etag.

**Cause.** A save is judged by the client's bases when it arrives. The client had meanwhile read and saved newer content.

**Fix.** Partial. A save remembers a version that the client read but never saved an edit of. If the next save within 10 minutes undoes all changes since that version, it leaves a conflict copy. A late request that undoes only the client's own save has the same bytes and headers as a deliberate undo, so no rule can tell them apart.

**Cost.** A deliberate rewrite of that kind leaves a copy.

**Test.** `delayed_save_of_an_abandoned_version_keeps_the_later_one`. The rest is [inherent](../one-save-decision.md#what-is-inherent).
