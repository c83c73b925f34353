# A tree deletion deleted a concurrent save from a wrong clock

Found by model-run independent testing of 9eac810.

**Symptom.** Ben's clock was 20 s behind. He saved a file after Ana's tree deletion had begun, and before it listed that directory. The file was deleted, and stayed in the history.

**Cause.** [Such a save](k91-deletions-after-start.md) was recognized only by the writer's time.

**Invariant.** A tree request replaces or deletes no version whose save began after the request's first commit.

**Wrong guess.** This entry first said that no record can order a file's log against a request on another peer. But every write reads the logs of its directories.
A record in one of those is therefore seen by every later write.

| Option | Verdict |
| --- | --- |
| Refuse every file of the last minute, or with a time in the future | `put f; rm -r` would fail, and a larger error still passes. |
| List twice and compare | A save can precede both listings of its directory. |
| Ask a quorum of acceptors whether they first voted within the request's duration | It rests on clock rates, and acceptors would store a time for each vote. |
| One server numbers the heads as they arrive | Without a quorum sync of all shards first, a save that returned just before the request is refused. That sync asks every server, and waits for any shard without a quorum. |
| A new version of the directory | It changes the etag, the history and the events of a tree that a restore leaves as it is. |
| A no-op in the directory's log, whose slot later versions name | Chosen, and the only one built. |

**Fix.** The request commits that no-op, its *mark*, before it lists. A version's ancestry has the slot of each directory's log that its writer knew.
`StartTime` and its comparison are deleted. A directory that is moved into the tree meanwhile is now spared with all its files, which the times never showed.

**Cost.** One commit for each request, and about one byte for each directory above each version.

**Limits.**

- A save between the client's call and the mark is deleted. The drive cannot tell that history from one in which the call was delayed on its way, and a local disk does the same.
- An upload that began before the mark can end after it without having heard of it. It is deleted, as if it had ended earlier.
- A restore from backups can lower a directory's slot. Versions that name an undone slot are then refused until repeated marks have passed it.
- The retry of a keyed request that format 4 began has no stored plan. It used the first call's time, and now changes no existing entry.

**Tests.** `tree_deletion_deletes_later_save_with_clock_error.py`, `restore_refuses_a_file_that_is_saved_before_its_directory_is_listed`.
