# Leads that nobody has reproduced or ruled out

Model-run independent testers noted these at the named builds. Later commits may have fixed some.

## 77a53e7, core

- A replay of a saved file set, in a tree whose directories were being moved, got 400 "idempotency key was used with another method or body" (once). Probably K73, with
  a new error: `namespace/transactions.rs`, `acknowledge_transaction`.

## 77a53e7, clients


## 77a53e7, operator's tools

- After a recovery from one server, a lost server that returned did not report `removed` within 8 s (with two survivors it did within 15 s). A laptop's `status` then advises `recover --lost`, not the documented `join`.
- `put -r --force` over 10 lost files took 120 s: each lost file waits for several timeouts.
- After the upgrade, offline, `ls` of the mount's root gave `EIO` although two pins lie below it, and both pins said `complete: false` while every pinned file was readable.
- After the upgrade, a new `meshdrive status` against a running old peer exits with 2 (invalid arguments).
- `peer set --advertise` accepts another server's address. `settings --retention 0s --force` is accepted. `site set --no-inbound` is accepted for the last inbound site (loopback could not show the effect).
- WebDAV's bases (tables 110-113) and the web page's minimum versions also outlive a recovery, with undone version numbers.
- An unsaved edit with missing ranges whose source version was undone, and whose number is used again.
- `rerun_program` (src/commands/serve.rs) uses `current_exe`, which fails after the binary was replaced: `peer set --site` or a recovery then ends a peer that has no service manager.

## a8fb97d, paths and receipts

- Seen once: a mover on a 600 ms link was killed during a directory move. Appends below that directory stalled for up to 3.8 s (old: 0.1 s). G4 says that it blocks nobody.
- From the code: lease renewals use `resolve_at_quorum`, so writes_refused_while_ancestor_attributes_change should also end a slow peer's leases.
- From the code: keyed writes need a quorum for the shard of each former directory. Not tested with more than 8 servers.

## f064528, sync and command line

- Needless conflict copies that a8fb97d does not make: a 22 B file that ben replaced by 900 KB of random bytes, read and rewritten by ana; `sed -i` of a new `today.csv` after ben renamed the previous one away.
- `rclone deletefile` of an NFD name gets 404; 77a53e7 deleted the file.
- Swapping two local directories gives conflict copies of the files with equal names (several times; not compared with an older build).

## f064528, membership

- `get_history_id` (io/node/src/administration.rs:45) loses its suffix when a drive with a 2-of-4 recovery is upgraded from 77a53e7, so stored bases change their history.
- `check_unused` lets `init` and `join` overwrite a hand-written `config.toml` beside a `keygen` identity.
- 77a53e7 may reject a partial `Remove` that a non-admin server writes (state/rules.rs:81) during a rolling upgrade.
- `purge` fails if an older version of equal size is unavailable.

## f064528, storage and pins

- Not run: EIO and the probe of 61e6215; the reply limiter and the save window of ac419cc; slow sites (5457c55); pins after `recover`.

## 7e1bf71

- Core: five `offline` reads with `prefer_pinned` and `timeout_ms=1500` gave 503 on a complete pin while a server was cut off. After `mv f f.bak` and a new `f`, one pinned laptop listed the old content under both names.
- Core: an edit of 1,500 ranges to a fragmented file of 9 MB got no reply within 30 s under load (`copy_parts` decodes a whole chunk for each short run).
- Core: with `cache_quota = "1MiB"` everywhere, a rolling restart fails a 30 MB upload. A lease that was refused as stale works again when its directory is moved back.
- Core: writes ignore `If-Unmodified-Since`, listings ignore `min_version` and `version`, and a retry with another `Meshdrive-Mode` gets the first result.
- Operator: `rm -r` of a directory with lost files exits with 3, as if stale. A nightly `get -r` fails for ever once a file has become a directory.
- Operator, by reading: a restore of most servers writes no recovery record, so a lost part blocks the rest of its file set (seen once). The upgrade does not build table 71, which orphan recovery reads.
- Mount: `git checkout` by two users in turns leaves conflict copies in the work tree. Another process's `sync FILE`, or a write through `mmap` after `close`, publishes a killed program's partial overwrite.
- Mount: `cp`, a colleague's append, `sed -i`, and the same `cp` again replace the append with no copy. A colleague's rename is not traced if the user has read the new name.
- A WebDAV `PUT` onto a symbolic link keeps it a link. `rclone bisync` aborts at a conflict.
- WebDAV does not use the mount's rules for bases across renames (`inherited_bases.rs`).

## 9a3ad99

- After 4 servers were replaced and 2 of the remaining 5 were down, a `latest` listing showed a deleted file as unavailable: 2 of 5 runs, and 0 of 6 on 7e1bf71.
- By reading: the first start in format 4 reads all packs without a rate limit.
- By reading: a version without a path for 15 s ends every event stream of its peer.
- `put -r` deletes an outdated `.qix` without listing it in `--dry-run`.
- `sync`: `rm a`, a pass, and `ln -s keep a` leave a conflict copy. After a deliberate `umount d; rmdir d`, every pass exits with 3.
- `restore -r` without `--at`, within a minute of one that changed an entry's kind, brings back temporary names. After `rm -r e; restore -r e/x`, `restore -r e` says "is not deleted".
- Mount: a single user got a conflict copy of her own version after `mv db da; mkdir db; echo >> db/fb`. A stale `cp` passes after a colleague renames the file and swaps in a copy of its directory.

## e9fcda0 and 55dc76b

- Reproduced, not fixed: after the user's own rename of a directory on the mount, overwriting a colleague's new file at the old path gets `ESTALE`, as in 7e1bf71.
- Reproduced, not fixed: the retry of a keyed `PUT /v1/dirs` of an existing directory gets 400 through a peer of 7e1bf71.
