# A removed member still read and wrote through a server's WebDAV

Found by model-run testing (K140).

**Cause.** All users of a server had its `files-token`, which no change of the roster affected.

**Invariant.** A removal ends every token for files that the member may know.

**Fix.** `io/node/src/user_tokens.rs` decides about each token from the current roster; `authorize_request` is its only caller. A member's token is a keyed hash of the member's
index and name under the `api-token`. A server's `files-token` permits only `/metrics` once the roster has a removed or locked-out member. An open event stream ends before its next event.

| Option | Verdict |
| --- | --- |
| Replace `files-token` at each removal | Every user and monitor of every server would need a new secret each time. |
| Check the user name | The client chooses it. |
| `files-token` never opens a server's files | It breaks all existing set-ups, also those that have removed nobody. |
| Store which removals precede the token | A lost or restored database would make the token valid again. |
| **Tokens per member, and the shared one until the first removal** | Built. It stores nothing. |

**Cost.** A drive that has ever removed a member must hand out new passwords at the upgrade. One new route and command print them. A download that has begun, or a signed download link, runs to its end.
A cut-off server accepts the token until it learns of the removal, and it has later versions only of its own home.

**Test.** `fixed/removed_member_reads_with_files_token.py`.
