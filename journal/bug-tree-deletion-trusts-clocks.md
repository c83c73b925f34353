# A tree deletion deletes a concurrent save from a wrong clock (open)

Found by model-run independent testing of 9eac810.

**Symptom.** Ben's clock was 20 s behind. He saved a file after Ana's tree deletion had begun, and before it listed that directory. The file was deleted, and stays in the history.

**Cause.** [Such a save](bug-k91-deletions-after-start.md) is recognized only by the writer's time.

**Not fixed.** Each file has its own log, and no record orders it against the start of a request on another peer. Only its time is left, and a save from a clock that is 20 s behind
has the same record as one that a right clock made 20 s earlier. These were considered, and none was built:

| Option | Why not |
| --- | --- |
| Refuse every file of the last minute, or with a time in the future | `put f; rm -r` would fail, and a larger error still passes. |
| List twice and compare | A save can precede both listings of its directory. |
| Read a position of every shard at the start | The logs of a shard have no common order. Adding one changes the commit protocol and the wire. |
| Ask a quorum of acceptors whether they first voted within the request's duration | One more round for each recent file, and acceptors would have to store a local time for each vote. |

A save after its directory was listed is refused by its etag, whatever the clocks say.

**Test.** `tree_deletion_deletes_later_save_with_clock_error.py`, expected to fail.
