# After `recover`, partial moves left paths that could not be read, replaced or deleted

**Found by** model-run independent testing.

**Symptom.** With 4 of 6 servers lost during renames, up to 17 paths and some listings answered 503 for good.

**Cause.** The survivors had one part of a move without the other, or an intent without the slot that decided it. Reads and writes waited for those records.

**Fix.** A recovery rotates the key, so an entry's key version tells whether it is older than the last lossy one.

| Lost | Rule |
| --- | --- |
| Another part | Nothing waits for a part of such a transaction that a fetch does not find. The others are still visible together. |
| The deciding slot, which no acceptor has although the head is later, or the slot before it | The intent is aborted. That keeps the source of a move, so nothing more is lost. |

**Cost.** A moved file can have both names.

A first version showed all such parts one by one. Model-run independent testing found that a survivor then fell back to the version that it had shown earlier, and mixed a file set.

**Tests.** `protocol/metadata/tests/gossip/recovery.rs`.
