# Overwritten bytes outlive their retention

**Found by** model-run review of the code.

**Symptom.** A later version refers to a chunk that contains overwritten bytes, as a byte range or as the base of a patch. A member with modified code can decrypt them after their version has expired.

**Attempt.** Always copying the rest of a changed chunk, and storing no patches, removes them: the test below then passed. But 6 of the other 21 tests of content trees failed, because a small edit
sends whole chunks. An edit that is otherwise a short patch took 262,160 bytes, and 4 KB no longer cost under 20 KB. That breaks the promise that a save sends only what changed, so it was undone.

| Other option | Why not |
| --- | --- |
| Rewriting such chunks when the old version expires | Servers have no keys, and a member's peer would have to save a new version, which makes every open editor stale. |
| Copying them at the first save after the expiry | It misses every file that is not saved again. |
| A key for each block of a chunk | A patch needs its whole base. |

Since then, [`purge` removes the bytes](../purging-overwritten-bytes.md). That they outlive an expiry without a purge is a stated limit, as on a local disk, which does not erase
overwritten blocks of a copy-on-write file system either. The expected failure `overwritten_bytes_expire_with_their_version` was replaced by the test of the purge.
