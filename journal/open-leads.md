# Leads that nobody has reproduced or ruled out

Model-run independent testers noted these at the named builds. Later commits may have fixed some.

## 77a53e7, core

- **Events are omitted just after a partition heals**, and the stream stays open (in 3 runs). Example: a server got versions 103 and 107
  of one file, but not 104 to 106, although no holder was down. It looks like K38: the subscriber's liveness view is still old, so content counts as
  unavailable while a later version passes (`gossip/metadata_reader/publisher.rs`, `publish_versions`). That cause is not confirmed.
- A replay of a saved file set, in a tree whose directories were being moved, got 400 "idempotency key was used with another method or body" (once). Probably K73, with
  a new error: `namespace/transactions.rs`, `acknowledge_transaction`.
- `PUT /v1/dirs/d` with a key returns 201 for an existing directory and records nothing. After `rmdir`, its retry creates the directory again (once, no fault).
- A tree restore to a time before the retention period deletes newer files and then cannot restore the old ones. `Stage::Unblock` deletes before a restore that may fail.
- `find_time_before_deletion` stops at any other member's change. If a colleague deletes one file during an `rm -r`, `restore -r` should return only part of the tree, with exit code 0.

## 77a53e7, clients

- sync: with two hard links, an edit through one leaves the other old on the drive, and `status` says "2 files saved, 0 pending" (the next scan is after 30 minutes, `observations.rs:30`).
- sync: a directory that is replaced by a symbolic link to its new location stays pending ("it is being changed"), and `--once` exits with 0 (`units.rs:45` follows the link).
- sync: the mass-change pause misses overwrites that keep size and modification time (30 of 30 saved, `planner.rs:172`), and forgets its minute between `--once` passes (27 of 30 deleted in three).
- sync: unmounting a disk below LOCAL deletes its files on the drive, below the pause's limits.
- sync: `mv PATH old; mkdir PATH` empties LOCAL with exit code 0 and no pause.
- sync: with one user and no colleague, quick renames gave "has changed on the drive, so it is not deleted", and the old file returned (1 of 14 random runs).
- sync: a workload without deletions paused with "would delete 1 file" (1 of 39 random runs); not examined.
- sync: a local mode 0600 becomes 0644 when a colleague's version is fetched.
- sync: after a colleague renames the directory of an open file, its save took over 5 s after the close; the file was still shown as leased by its own user.
- sync: two local names that differ in case, and a colleague's respelling to the other: the file is not fetched any more.
- Mount and WebDAV: a colleague renames a file and edits it; the old buffer saved under the new name replaces that edit with no copy.
- `put` that is interrupted by a restart of the peer, while its source changes or its directory is swapped, exits with 7 although nothing was saved.
- `put -r` leaves out a user's `.meshdrive-Backup` as a partial download.
- `restore -r --at` of a renamed file whose old version has expired would fail and then delete the new name. With `retention = "10s"` the version was still readable after 120 s, so this was not shown.
- `plan_deletion` has the race of restore_tree_reverts_save_made_after_start.md.
- `--exclude /absolute/path` is parsed as relative to LOCAL, and would exclude nothing.
- A `--confirm` that is sent while offline stays stored, and would apply to a larger mass change later (`pauses.rs:93`).

## 77a53e7, operator's tools

- After a recovery from one server, a lost server that returned did not report `removed` within 8 s (with two survivors it did within 15 s). A laptop's `status` then advises `recover --lost`, not the documented `join`.
- `put -r --force` over 10 lost files took 120 s: each lost file waits for several timeouts.
- After the upgrade, offline, `ls` of the mount's root gave `EIO` although two pins lie below it, and both pins said `complete: false` while every pinned file was readable.
- After the upgrade, a new `meshdrive status` against a running old peer exits with 2 (invalid arguments).
- With an extra disk unmounted under a running server, the log names `state/chunks` as the failing directory.
- `peer set --advertise` accepts another server's address. `settings --retention 0s --force` is accepted. `site set --no-inbound` is accepted for the last inbound site (loopback could not show the effect).
- WebDAV's bases (tables 110-113) and the web page's minimum versions also outlive a recovery, with undone version numbers.
- An unsaved edit with missing ranges whose source version was undone, and whose number is used again.
- `rerun_program` (src/commands/serve.rs) uses `current_exe`, which fails after the binary was replaced: `peer set --site` or a recovery then ends a peer that has no service manager.
- Retiring a disk by `mv *.pack1 state/chunks` can overwrite a newer pack with the same ID, if that disk was once left out.

## a8fb97d, paths and receipts

- Seen once: a keyed `PUT /v1/dirs/y/d` of an existing directory records nothing. Its retry after `mv y y1` creates `y/d` again, with another etag (G5).
- Seen once: a mover on a 600 ms link was killed during a directory move. Appends below that directory stalled for up to 3.8 s (old: 0.1 s). G4 says that it blocks nobody.
- Seen: `POST /v1/leases` ignores a stale `Meshdrive-Lease-Epoch` header.
- Seen: the retry of a write whose version was purged 45 s earlier returns 201 with no upload. Not tested after the servers have released it, where the journal predicts `outcome_unknown` for ever.
- From the code: a restore reads its source version before it resolves its destination (saving/save.rs), so a swap in between could save another file's content over a deleted name.
- From the code: lease renewals use `resolve_at_quorum`, so writes_refused_while_ancestor_attributes_change should also end a slow peer's leases.
- From the code: keyed writes need a quorum for the shard of each former directory. Not tested with more than 8 servers.

## f064528, mount

- A save by rename that succeeds on the kernel's repetition leaves a kept edit ("... .tmp does not exist"): 2 such edits in each of 2 runs, with 0 and 1 failed renames. renaming.rs:150.
- `chmod` of an existing file gives ENOENT (3 of 4 runs), and `create` or `rename` gives ESTALE.
- If the colleague recreates the old name, Ana's rename into `s/` leaves an empty `s` in the colleague's new directory (2 of 2 runs).
- Once each: the colleague's `mkdir` of the old name got EEXIST and that directory later vanished (probably `remove_created_parents`); the colleague's create in the new directory got EBUSY.
- K14 remains, also in 77a53e7 (one run): under dash, `cmd > existing` that is killed before its first write saves an empty file. A killed `{ a; sleep 5; b; } > f` saves the partial content.
- Regression against M11 (one run): after a refused `unlink doc.txt`, a temporary file named `out.txt`, `doc.swp` or `doc.bak1` is no longer kept (`may_be_temporary_file`). A program that deletes its temporary file after the error would have no kept edit.
- Each valid upload of database and `-wal` over an existing database leaves a conflict copy (documented).
- Not run: a rename into a directory that is replaced between the path check and `find_target` could replace the colleague's file, which `correct_parent` then moves away.

## f064528, sync and command line

- A stale save without a conflict copy: ben updates a row of a database; ana reads the fetched file, then copies back an older copy in which she updated the same row. Ben's value is only in the history.
- Needless conflict copies that a8fb97d does not make: a 22 B file that ben replaced by 900 KB of random bytes, read and rewritten by ana; `sed -i` of a new `today.csv` after ben renamed the previous one away.
- `get -r` after a colleague's chmod moves a database with a local, unsaved log to `db.local-1`, although the content on the drive is unchanged. a8fb97d kept the commit in place.
- `rclone deletefile` of an NFD name gets 404; 77a53e7 deleted the file.
- Swapping two local directories gives conflict copies of the files with equal names (several times; not compared with an older build).

## f064528, membership

- `get_history_id` (io/node/src/administration.rs:45) loses its suffix when a drive with a 2-of-4 recovery is upgraded from 77a53e7, so stored bases change their history.
- A 2-of-4 recovery takes roster slot n+1 without reading the survivors' votes. A confirmed roster record that only the lost servers had learned would be undone.
- Servers have no divergence check: one that is off during a restore of the others, and returns after new saves, may keep a forked head.
- `check_unused` lets `init` and `join` overwrite a hand-written `config.toml` beside a `keygen` identity.
- A keyed removal that found nothing to remove records no key, so its retry removes a later bearer of the name.
- 77a53e7 may reject a partial `Remove` that a non-admin server writes (state/rules.rs:81) during a rolling upgrade.
- `purge` fails if an older version of equal size is unavailable.

## f064528, storage and pins

- **S2, probable regression in ed7fb85, from reading.** Pinned paths are now sealed with drive key 1 (pins/changes.rs:18, and older rows again at
  pins/mod.rs:124). Every removed member has that key, so a copy of `state/` gives the name of a pinned path that was created after the removal.
  With 5faf64b, a removed peer on such a copy logs "cannot decrypt the path of a pin". f064528 refuses another peer's `state/`, and I did not
  try to get past that, so no decryption was shown. The journal says "Cost: None".
- With all packs of all servers deleted and the databases intact, `status` showed `under_replicated` but no `content_unavailable` in 60 s,
  while two files gave 503. lost_files.rs counts only checkpoints. Seen once.
- `mv job/f job/f2` and a new large `job/f` in a busy pin: offline, `job/f` gave the pinned content, and 503 after a restart. Seen once; 5faf64b gives 503 both times.
- Not run: EIO and the probe of 61e6215; the reply limiter and the save window of ac419cc; slow sites (5457c55); pins after `recover`.
