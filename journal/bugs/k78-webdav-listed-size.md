# WebDAV listed a file without its size, or with another version's

Found by model-run independent testing.

**Symptom.** During an outage `rclone mount` copied a file as empty, and an append replaced 2,970,000 bytes with 10. A pinned file was read truncated.

**Cause.** An unavailable entry had no `getcontentlength`, which rclone reads as 0. `PROPFIND` preferred the pinned version, and `GET` the newest.

**Fix.** Both read the newest version, and the pinned one only if that is unavailable. An unavailable file has its manifest's size, and a listing fails if even that is unknown. Failing every such listing would hide pinned siblings offline, and rclone takes an entry with an error status for deleted.

**Cost.** Offline, a `GET` of a pinned file whose newer version is incomplete waits one timeout.

**Test.** `unavailable_file_is_listed_with_its_size`.
