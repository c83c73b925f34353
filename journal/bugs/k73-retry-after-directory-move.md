# Retries after a directory move went wrong (K73, K27)

**Found by** model-run independent testing. A refused write was applied afterwards, a saved file set or restore was reported as refused, a removed directory
returned, half of a logger's appends failed, and a key was refused for good. A key applied twice after 10 minutes or 3 moves.

**Cause.** Each key without an etag committed its own permanent barrier in the former log, within those limits. The secondary parts of a transaction and the source of
a restore were resolved before the key was looked up.

**Fix.** One barrier for each move and log serves all keys, without a time limit. A call with a key confirms its path again before it proposes after a slot that
it has not seen, and so does the batcher. The key is looked up before any directory is created, and a retry takes its parts from the saved transaction.
[Only the first directories of a name](k27-keys-below-rotated-names.md) are searched in that way.

**Cost.** A write with a key reads those former directories of its path, and the first for each name commits a no-op there. Such a write takes one more round trip when its file has changed since its peer last saw it.

**Test.** `testing/sim/src/scenarios/moved_directories.rs`.
