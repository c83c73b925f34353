# Caching names on the mount

`du` of 100,000 files took 125 s however often it ran, because the kernel kept a name for 1 s. A request to the mount costs many times
a cached `stat`, so only the kernel's own cache can come within 5 times a local disk. That needs invalidation, and so events. Options without
a measurement were rejected by reasoning.

## Events

| Option | Verdict |
| --- | --- |
| The ordinary event stream | Each event raises the file's floor, so a pinned file would stop being readable offline until its download ends. |
| A watch for each directory in use | Watches cover subtrees, and every path starts at the root. |
| A watch of the drive for as long as it is mounted | 2,400 idle laptops would receive every head. |
| **Hints for the whole drive while the mount is in use** | Chosen. Its cost to the servers with many active mounts was not measured. |

A pinned file shows its old version after the hint, and its download sends no second one. So the mount remembers the reported
versions, and caches nothing older.

Long caching begins at 256 names. Below that, asking the peer is quick, and a listing includes everything that the peer has shown.

## Listings

The kernel can cache them too. But when it drops the pages during a listing, it continues at the same offset in the changed directory,
which skips entries. The mount keeps them instead, and each handle reads one snapshot. They also answer lookups.

## Expiry

The first version expired each entry from a pool of threads. With the peer killed during an `rm`, one of them slept uninterruptibly in
`fuse_reverse_inval_entry`, waiting for the directory's lock, and that directory's entries stayed cached meanwhile. We expected SIGKILL then to
hang the mount for good, but on Linux 7.3 it exited. Single entries now expire only while no call holds such a lock. After 0.5 s of waiting, the
mount advances the kernel's epoch, which expires all entries and takes no lock. That call needs Linux 6.16.

Answering `getattr` with `ESTALE` would need no lock either, but the mount cannot tell `stat` from `fstat` of an open, older version.

## Times of directories

Saving them would add a commit to each change, in a log that all writers of the directory share. Deriving them from a listing would change
them while `tar` reads the directory. So an event sets them, on this mount only. Events of different files are not ordered, so one is ignored if
its writer saved the directory's own version later. That keeps the times that `cp -a` and `rsync -a` set.

## Results

`benchmarks/scans.sh` with a debug build, at a load of about 100, in ms:

| | Local disk | Mount, first run | Next 3 runs |
| --- | --- | --- | --- |
| `ls -l` of 20,000 files | 148 to 535 | 8,376 | 107 to 117 |
| `du` of 100,000 files in 1,000 directories | 232 to 287 | 49,833 | 812 to 1,073 |

What remains of `du` is about 0.7 ms for each directory, whose opening and reading still reach the mount. A tree of much smaller
directories will therefore miss the factor of 5. The first run still makes one request for each name.
