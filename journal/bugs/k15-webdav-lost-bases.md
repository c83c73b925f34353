# WebDAV took a lost base for "never read"

Found by model-run independent testing.

**Symptom.** After `state/` was wiped or restored, a stale save got 204.

**Cause.** The bases are in `state/`, and a missing row meant that the client had not read the file.

**Fix.** A counter outside `state/` reveals the loss. For 30 days, a client's first save of a file is compared with the previous version, and leaves a conflict copy unless it has the last change. A refusal would block clients that never read, such as `rclone sync`. The file also has its own creation time, which reveals a copy of the whole data directory.
A rolled-back snapshot has the same times and bytes as a peer that was off, so only a witness on other machines could reveal it, at a commit for each read.

**Cost.** Conflict copies after such a loss or after a move of the data directory to another disk, and one unsynced write for each sync of the bases.

**Tests.** `save_whose_base_was_lost_with_the_state_keeps_the_colleagues_version` and `save_whose_base_is_newer_than_a_restored_data_directory_keeps_the_colleagues_version`.

**A recovery.** By reading, a base with an undone version matches no etag and sets no minimum version, so the save is refused until the client reads again.

**Two people with one user name.** Each address, with its `X-Forwarded-For`, has a third row of bases. If that differs from the program's row and is stale, the save leaves a conflict copy. It refuses nothing,
since a laptop can change its address. It costs two more rows for each file (`two_machines_with_one_user_name_keep_each_others_saves`).

On one address it is not fixable at the server. Their requests `GET`, `GET`, `PUT`, `PUT` equal, byte for byte, those of one editor that reads twice, saves, and
then saves again with its first change undone. A conflict copy for that would appear in ordinary single-user work.
