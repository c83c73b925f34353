# A removed member could read the paths of a peer's pins

**Found by** model-run independent testing, from the code.

**Symptom.** A copy of `state/` and drive key 1, which every former member has, gave the name of each pinned path, also of one created after the removal.

**Cause.** The [fix for pins after a recovery](pins-after-recovery.md) sealed them under the first drive key, because a recovery can discard any later one.

**Fix.** A path is sealed under a key derived from the peer's identity. No other peer needs it, and neither a rotation nor a recovery changes it.
A start seals older rows anew and rewrites their second copy. SQLite erases the replaced row within its page.

**Cost.** Storage format 4, because a release with format 3 would ignore such pins. Backups, `state/damaged` and, until they are overwritten, the database's logs keep the old rows.

**Test.** `pinned_path_is_sealed_under_no_drive_key_also_after_an_upgrade` in the simulator. It replaces a test that demanded key 1.
