# WebDAV took a lost base for "never read"

Found by model-run independent testing.

**Symptom.** After `state/` was wiped or restored, a stale save got 204.

**Cause.** The bases are in `state/`, and a missing row meant that the client had not read the file.

**Fix.** A counter outside `state/` reveals the loss. For 30 days, a client's first save of a file is compared with the previous version, and leaves a conflict copy unless it has the last change. A refusal would block clients that never read, such as `rclone sync`. A restore of the whole data directory is not detected.

**Cost.** Conflict copies after such a loss, and one unsynced write for each sync of the bases.

**Test.** `save_whose_base_was_lost_with_the_state_keeps_the_colleagues_version`.

**Two people with one user name.** Not fixed, and not fixable at the server. Their requests `GET`, `GET`, `PUT`, `PUT` equal, byte for byte, those of one editor that reads twice, saves, and
then saves again with its first change undone. A conflict copy for that would appear in ordinary single-user work. The source address does not separate them on loopback or behind a proxy.
