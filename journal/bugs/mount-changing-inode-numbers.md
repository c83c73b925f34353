# An unchanged file got another inode number

Model-run independent testing found both cases. vim failed with E949, and `cp -b` skipped its source.

| Trigger | Cause | Fix |
|---|---|---|
| A busy mount expires all names at once | The kernel forgets the inode, and the next lookup allocated a new number | The mount remembers the numbers of the last 65,536 forgotten versions. It reuses one only if nothing refers to the old inode. |
| vim opens a part of a shapefile for writing | The edit has inodes of its own | They show the serial number of the version that they began with |

**Cost.** The table is estimated at 15 MB when full. The kernel does not cache the attributes of an edited part.

**Tests.** `unchanged_file_keeps_its_inode_number_after_the_kernel_has_forgotten_it` and `vim_saves_a_part_in_place`.
