# The SMB gateway

**Problem.** Admins export the mount with Samba. Tried that way, every author was the server's member, and a second site could lock the same range. The design
had one rule: a gateway supervises one ordinary peer for each user. A prototype had 40 idle peers in 365 MB. All runs below are model-run, with Samba 4.17.12 of Debian 12
and `smbprotocol`. No Windows or macOS client was available.

## Accounts

Samba needs a Unix account for each login.

| Option | Result |
| --- | --- |
| `useradd` for each user | Rejected: state outside the gateway's directory, collisions with real accounts, and a test changes the system. |
| One account with `force user`, and `%U` in the path | Rejected: `%U` is the client's spelling after sanitizing, and not the authenticated account. |
| Everything without root, under one ID | Not tried. By Samba's source, its cache maps the one ID to the last user's SID, and the kernel would not separate users. |
| **`nss_wrapper` with generated files, and an unassigned ID for each user** | Chosen. `path = …/%u/drive`, so `smb.conf` has no name at all. The peer and the user's `smbd` run under that ID. The mount stays root: it reads `/proc` and Samba's sockets. |

## What Samba does to a mount

| Finding | Answer |
| --- | --- |
| `EBUSY` is no sharing violation. | `ETXTBSY` is. |
| It opens a file with `O_PATH`, and again through `/proc/self/fd`. The mount's `ESTALE` then causes no second lookup. | `EAGAIN`, after which Samba repeats the whole open. With the peer paused between lookup and open, that took 1.04 s. Each part of a shapefile would pay that, so its edit adopts the opened inode. |
| It truncates with `ftruncate`, after the open. | That counts as the replacement of a shapefile's part. Otherwise a copy over a shapefile would be three versions. |
| It sets an exclusive lock of a read-only handle as a shared POSIX lock. | Every lock takes the lease, through a second handle. The ranges of SQLite and of compound files are exempt, or two readers of one `.xls` would exclude each other. |
| All programs of a client are one process. | No bases for processes: they would refuse Explorer's deletion of a file that the user read last week. A read under the lease counts as the load of a document, or each turn at a binary file would leave a conflict copy. |
| It compares the paths of notifications byte by byte, in the client's spelling. | The mount finds only the stored spelling, and Samba searches the directory as on any Linux file system. |
| An open for full access is denied unless the owner may execute the file. 21 of `smbtorture`'s lock and share-mode tests failed, also on the local directory. | The mount shows that bit. `acl allow execute always` was the first guess, and changed nothing. |
| `streams_xattr_fsync_done` passes `errno` to `tevent_req_error`. That is the main thread's, and with 0 the request never ends: in the first outage test, a flush had no answer after 4 minutes. | A flush succeeds once its content is an unsaved edit that will be retried. `strict sync = no` would leave it only in a draft, whose key is in memory. Other failed flushes remain a limit. |

## Change notifications

| Option | Result |
| --- | --- |
| `inotify` | FUSE raises no event for a change that did not pass through the kernel. |
| The mount repeats each change as a call on itself, which it answers without effect | Not built. It needs false lookups, is not recursive, and Samba's one `notifyd` would block on a hung mount. |
| **The message that `smbd` itself sends to `notifyd`** | Chosen: recursive watches work, and `notifyd` touches no mount. The format is internal to Samba, so CI tests it. Debian moves the socket from the private to the lock directory; both are now one. |

After a gap in the events, a name that is not UTF-8 makes Samba answer `STATUS_NOTIFY_ENUM_DIR`. The kernel caches no file names on a gateway, since an expiry can come 1.5 s after the notification.

## The shared lease is not built

An open that denies writes should take a lease that readers share. The mount never learns of it: share modes stay in Samba's `locking.tdb`, and 4.17 has no `flock(LOCK_MAND)` any more.

| Option | Why not |
| --- | --- |
| A VFS module with `filesystem_sharemode` | The only exact one. It is C against private headers, for each Samba version. |
| Polling `smbstatus` | It comes after the open has succeeded. |
| A shared lease for every open | It puts a WAN round trip on plain reads, and a thumbnail would block a save. |

So the lease protocol is unchanged. An open file stays on its version, so the reader sees no torn data. A test is expected to fail.

## Attributes and streams

`xattr_tdb` and `streams_depot` key by inode number, which changes with each version and each start, and neither would reach another site. So extended attributes are an optional field
of the manifest. With 4,096 bytes, a page of 1,024 heads stays near 5 MB of the 16 MiB that a message may have. On a new file they ride on its first save.

## Previous versions

`shadow_copy2` substitutes no `%u` in its options, but accepts `shadow:snapdir = ../snapshots`. That is a second, read-only file system over the drive's past trees, which shares no state
with the mount. It lists at most 56 times, because Explorer looks a file up at each. One directory for each version was rejected: the list is for the whole share.

## One cached copy is not built

Each peer has its own store and lock. A common store needs one process for all users, or references across processes. Each peer's cache is 256 MiB instead of 10 GiB, and the site's
server has the common copy.

## Stopping

The first version waited for the end of the FUSE session, and took 11 to 55 s: another test's mount namespace had a copy of the mount. It now waits for the open files and their saves.
That hung in 2 of 3 runs, because the kernel discards the last releases when the mount ends; the mount now completes them itself.
A close at the start of an outage took over 55 s with the default timeout, close to the 60 s of a Windows client. The gateway's mounts use 5 s.
After `kill -9` of the supervisor, the peer stopped together with the mount, which then could not save. The mount now holds the peer's standard input open.

## Memory

The figures are from a debug build on a busy machine. With 80 connected users, `benchmarks/gateway.sh` first showed 1,519 MB in the peers and 4,121 MB in the mounts, against a goal of 2 GB in all.
The guess had been the block cache, which a gateway limits to 32 MiB and empties when idle. But a mount had 39 MB before its first read, about the size of its two FUSE buffers.

| Anonymous memory of one user, 8 s after saving and reading 2 MB | Mount | Peer |
| --- | --- | --- |
| The allocator's default | 47.5 MB | 13.4 MB |
| `MIMALLOC_PURGE_DELAY=0`, chosen | 6.6 MB | 9.4 MB |

With that setting, 80 users took 1,183 MB in the peers, 755 MB in the mounts and 74 MB in `smbd`: 2,012 MB, at the goal and without headroom. The script does not check that all
80 idle clients are still connected, so the last figure may be low. The setting's cost in page faults has not been timed.

## Speed

One run of `benchmarks/gateway.sh` with that debug build, at a load near 50 on 32 cores, with the data in memory and the `fibre` network emulated:

| Goal | Result |
| --- | --- |
| An AutoCAD-style save of 2 MB in 0.5 s | Missed: 670 ms. In a home, 140 ms. |
| 40 small files a second in a home | Missed: 29 |
| A cached large file at half the rate of a local directory | 635 against 728 MB/s |
