# Short outages and moves without a full scan

## Repair

Every change of a server's presence started a pass over all holds, two more followed, and a deficit repeated the pass every 5 s until
the server returned.

| Option | Verdict |
| --- | --- |
| Wait a minute before the pass | Not built. `status` would not count the missing replicas meanwhile, and a restart would still cause a scan. |
| Archive every hold, in groups of equal holders | Not built. Each save would have to take its file out of the archive, and at 120 servers there are thousands of groups for each boot of a holder. |
| Keep the result of the last full pass in memory, with the files that have changed since | Chosen. It needs no stored state, and whenever it is in doubt the old full pass runs. |

The result is one number for each holder: the holds that would lack a replica without it. That is exact for one absent server and a lower bound for
several. If the bound is 0 for several, a full pass decides. The archive's checkpoints prove that a restarted holder has its disk.

Holds that the 5 other servers visited, in the simulator, for an outage of 8 s and the minute after it. The figures are the same for a partition and a crash.

| Files | Before | After |
| --- | --- | --- |
| 30 | 390 | 0 |
| 300 | 3,765 | 0 |

The first version of that test found 15 visits at both sizes. They were all of one file that the full pass had left among the changed ones. The test now saves its
files after the passes that follow a start.

The restarted server still checks all its own copies. The next hourly pass of each other server asks it about their common trees, once.

## Pins

Any part of a transaction that was not a file made a pin list its whole tree. Now a directory that arrives by a move is listed by itself, and the
source of a move is ignored if its destination is in the pin. Only a move out of the pin lists everything.

| Option | Verdict |
| --- | --- |
| List nothing after a move within the pin | Rejected. The directory may have left and returned, and events of different files have no order. |
| Keep the tree of directories in memory, and drop a subtree that leaves | Rejected. A late event of a file in that subtree would pin it again, until the next start. |

Queries for pages after an empty directory was created and moved twice, in the simulator:

| Directories in the pin | Before | After |
| --- | --- | --- |
| 10 | 49 | 3 |
| 100 | 409 | 3 |

After a restart a pin still lists its tree, and the laptop's catch-up confirms each stored directory. Nothing cheaper can show that it is current: a
fingerprint covers a shard, not a tree, and a directory's files are spread over its shard's ranges.
