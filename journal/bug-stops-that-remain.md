# Three stops that remain, and why

**Found by** model-run independent testing. None loses data, and `status` names each.

**Saves stop while the only other site is down.** A save promises a copy at a second site, and none can be made. Saving anyway would confirm files that the loss of one site destroys.
`peer remove --lost` is the admin's decision to accept that.

**After all servers restart with one missing, its shards wait (K52).** A record may be on that acceptor and two others only. A restarted acceptor cannot tell its disk from a backup, and two
old disks are within the promises. So the four that run see the same states whether or not a confirmed save is missing, and any answer is wrong in one of the two cases. Every path begins in
the root's shard, and an answer from its stored heads could go backward. A marker of a clean stop does not help, because backups contain it.

**An acceptor that restarted and was cut off during a replacement needs a catch-up (K53).** An earlier process of it may have voted in the new generation, so it needs 3 others, and two more crashes stop
the shard until one returns. Tried on paper: exempt it if its last catch-up found a quorum that had not stopped. That excludes earlier votes, but not the reservations that an earlier process
stored for others, on which their catch-ups rely. It was not built.
