# A pin split a file set, starved on a growing log, and listed the wrong versions

**Found by** model-run independent testing.

**Symptom.** Offline, a new index was readable without the new tile of its file set. A log that grew each second was never downloaded. `prefer_pinned` listed
a version that was not local after a restart (K30) or a save by rename, and old versions of unpinned files beside a pin.

**Cause.** Only parts that the pin already had were fetched together. Each new version cancelled the running download. The pinned version was not confirmed after a start,
the tombstone of a temporary file raised the read watermark of its destination, and the preference applied to a whole directory.

**Fix.** A pin fetches every part that it covers before it records any. It abandons one download of a file between two complete ones, unless the new version is much shorter.
Its listing confirms the versions that it has. `prefer_pinned` applies only to files that a pin keeps, and a tombstone that would hide one raises no read watermark.

**Cost.** After a start, a pin writes one row for each file. The second of several long versions is downloaded although it is superseded.

**Tests.** `file_set_with_a_new_file_replaces_no_pinned_version_until_it_is_local`, `pin_downloads_a_log_that_keeps_growing` and the two `listing_shows_` tests in `tests/drive/pinned_versions.rs`.
