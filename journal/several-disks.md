# Several disks in one server

A server could use one file system, so growing it meant LVM or a migration.

| Option | Verdict |
| --- | --- |
| One peer for each disk, with a common `host` | Works already, but each further peer has its own metadata, connections and ticket |
| The disk is the pack ID modulo the number of disks | Adding a disk moves almost every pack, and unequal disks fill unevenly |
| The index names each pack's disk | Changes the stored format, and a pack that an administrator moves counts as lost |
| Find the packs by listing each directory at the start | Chosen. The start lists the packs anyway, and the format stays |

`DiskSet` implements the same `PackDirectory` trait as one directory does, and exists only if `extra_disks` is set.

| Trap | Rule |
| --- | --- |
| An unmounted disk looks like an empty one, and new packs would fill the root file system | The configured directory must exist, on a file system of its own |
| A start deletes the packs that its index lacks, so two peers on one disk would delete each other's | Each has a subdirectory named after the drive and the peer, and locks it |
| While a disk is left out, its pack IDs can be used again | The newer file counts. A wrong choice fails the hash check, and is repaired |
| Another program fills the disk of `state/` while the others have room | The set then reports only that disk's space, so that the ballast and the refusals work as with one disk |

Limits: existing packs are not rebalanced, and one failing disk makes the whole server report `disk_errors` until it is removed from the list.
