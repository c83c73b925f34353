# The mount: versions, bases and when to save

The promises speak of versions, and POSIX has none. Three decisions bridge that. The rejected options were rejected by
reasoning and not built, except where a measurement is given.

## An open file stays on one version

The kernel caches pages and the size by inode, so two handles of one inode cannot see different versions.

| Option | Verdict |
| --- | --- |
| Direct I/O for every handle | No page cache, and shared mappings, which SQLite's write-ahead log needs, depend on the kernel's version. |
| Keep the old version until its last handle closes | One idle viewer would hide a colleague's saves from the whole machine. |
| **A new inode for each version from elsewhere** | Chosen. To programs it looks like a replacement by rename, which they all know. |

`open` answers `ESTALE` for a superseded inode, and the kernel looks the path up again, once. The second attempt
therefore accepts what it finds, and a writer carries its lease from the first attempt to the second. With 4 appenders
on two mounts, 5 of 1,753 opens still failed with `ESTALE`. That case now releases the lease and answers `EBUSY`; the
next run had none in 1,293. In both runs every confirmed append appeared exactly once, and none of 11,269 whole-file
reads of a constantly replaced file was torn or went backward.

## The base of a save by rename

| Base | Verdict |
| --- | --- |
| The head at the rename | Silently overwrites a colleague. |
| The version last opened on the mount | An indexer's read makes a stale editor current. |
| The oldest version opened on the mount | After one conflict, even a reloaded editor is refused. |
| **The version last opened by the saving process** | Chosen. Without one: its parent's, its session's, then the mount's. |

Saves through the same mount advance every base that was current, because git's processes rewrite files that their
parents read. A truncating `open` is refused at once and not at `close`, whose error shells ignore.

## When to save

FUSE sends `flush` for every `close` of a duplicate, and `release` only after the last `close` has returned. Saving at
each `flush` publishes an empty version for every `>` in a shell. Saving at `release` cannot report an error. The mount
asks `/proc` whether the opener still has a writable descriptor, and saves if it has none or if `/proc` does not answer.
That `flush` also releases the lease. It costs one more commit, and lets a colleague write as soon as `close` returns.

## Found by outside test suites

- pjdfstest: a file created through a read-only descriptor, as `flock` does, was never saved and kept its lease. The
  test `close_saves_one_version_and_frees_the_lease` covers it. With that fix and with directory times updated locally,
  the passes rose from 167 to 175.
- fsx found nothing, but its 100,000 operations on a file of at most 256 KiB made 20,304 versions and about 25 GB on 6
  servers, and nearly filled the test machine's disk. A small change rewrites its whole chunk, and every version is
  retained. Run it with a short retention.

## Found by review and by the mount's fault test

- A writer whose lease had ended hid a colleague's save from the whole mount for as long as it stayed open. A writer
  now overrides the peer only while it has a live lease or changes that are not yet kept.
- An `open` between a failed `close` and the kernel's release could read the refused draft.
- A temporary file was not kept if the rename failed before the move, or before this peer showed the newer version.
- `unsaved` needed a running peer even to list the edits.

## Speed

docs/mount.md has the table. The draft is uploaded only at `close`. Streaming it during the writes was not built, since
a large save already takes less time than `curl -T`. It has only 67% of the throughput of `put`, though, which uses the
same HTTP route. Large reads took 0.6, 0.7 and 2.4 s, and 2.1 s in an earlier run; the cause of the slow runs was not
found. Listing 100,000 entries took 3.7 s on a loaded machine, and raised the mount's peak memory from 130 to 133 MB.

## Encryption of drafts and unsaved edits

Both were plaintext on the local disk, although a peer stores none.

| Key of the unsaved edits | Verdict |
| --- | --- |
| The drive key, through the peer | An edit is often kept because the peer is down, and must be exported without it. |
| The API token, or a file in the data directory | A new token or a lost data directory would destroy edits that exist nowhere else. |
| The desktop's keyring | Field servers have none. |
| A key file of the user, outside the edits' directory | Chosen. It protects as much as a peer's identity file protects `state/`. |

Content uses AES-256-CTR. AES-GCM in blocks would rewrite a boundary block when the unchanged parts are fetched later,
and a crash in that write could destroy changed bytes. A draft is overwritten in place, so it maps each range to a nonce,
in memory, and takes a new nonce whenever a write goes backward.

## Lookups after a listing

Timing each feature through each interface showed the worst gap in `ls -l`: 8.6 s for 5,000 files on a laptop's mount,
and 0.25 s with `meshdrive ls -l`. Each `stat` was a request, and the laptop then asked its servers.

| Option | Verdict |
| --- | --- |
| `READDIRPLUS` | Not built. It creates an inode for every name, also for a plain `ls`. |
| Answer one lookup of each name from the last second's listings | Chosen. Any change on the mount and any repeated `open` void the listings, so a lookup never undoes what this mount has done. `stat` may now lag by 2 s instead of 1. |

In 3 alternating runs on loopback, on a heavily loaded machine, `ls -l` took 8.1 to 9.9 s before and 0.7 to 1.4 s after,
and `du` 7.9 to 8.5 s and 0.7 to 1.1 s. The peers and the new mount were debug builds, and the old mount a release build.

The next gap is `cp -r`: 500 small files took 8 s, and `put -r` 0.6 s. `cp` is serial, and each file takes three commits.
A save that also ends its lease would remove one, and acceptors already accept such a record. It was not built, because
it raises the epoch under a live lease, which the simulator's fencing check forbids.

## Interrupts

fuser lets a wait end with `EINTR`, but for any handled signal and despite `SA_RESTART`. Programs with timers would see
reads fail, so the mount ignores interrupts, and its timeouts bound the wait.
