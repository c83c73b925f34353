# A server that missed a restore destroyed the saves since

**Found by** model-run independent testing.

**Symptom.** Six of 7 servers were restored, and took new saves. When the seventh started, its undone version 4 replaced the new version 2 everywhere, and it served other bytes for equal versions.

**Cause.** Servers adopted any certified head with a higher slot, and only laptops checked their records.

**Fix.** A record that breaks the hash chain, or skips slots and names an older roster than the head, counts only from an acceptor. Its sender is told, looks it up, and disconnects if it is lost.
A server also has its roster confirmed before others may pull from it, since a forked roster repeats version numbers.

| Option | Why not |
| --- | --- |
| Look up every head, as a laptop does | About 1 GB for each server and restart, at 10 million files. |
| Disconnect whenever the acceptors lack a head | A server that starts with the restored ones hands back every undone save today. |

Records in equal slots needed [another fix](returning-server-keeps-undone-version.md).

**Cost.** One more read of the head for each record that a server receives from a non-acceptor.

**Test.** `server_that_missed_the_restore_does_not_replace_later_saves`.
