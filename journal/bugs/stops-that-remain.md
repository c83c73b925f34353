# Three stops that no safe protocol avoids

**Found by** model-run independent testing. None loses data, and `status` names each. The guarantees allow 2 of a shard's 5 acceptors to start from an old disk, which a process cannot
tell from a current one: a backup also contains every marker of a clean stop.

**Saves stop while the only other site is down.** A confirmed save survives the loss of any one site, so it needs a copy outside this one. No server outside it runs, so no such copy can exist.
The others cannot tell that server from one that is cut off, so no timeout may drop its site. `peer remove --lost` is the admin's decision to have one site.

**After all servers restart with one missing, its shards wait (K52).** Let A be missing, and B to E run. Two histories:

1. Nothing happened after time T.
2. After T, A, B and C decided and confirmed a record that reached nobody else. Then B and C were restored to T.

B to E have the same disks in both. So any answer from them is the old head, which is wrong in the second, and any commit of theirs decides that slot twice. The record can be the move or deletion of a
top-level directory. So if A is an acceptor of the root's shard, the same argument covers every path, also those whose own shard is complete.

**An acceptor that restarted while it was cut off needs 3 others (K53).** Let A have restarted, B and C be down, and D and E run. In the first history nothing was decided. In the second, A's earlier process, B and C
decided a record, and A started from an old disk. A, D and E again see the same. A is then the third failed acceptor, and it does not report ready. The simulator therefore waits until all servers are ready before its last two crashes.
