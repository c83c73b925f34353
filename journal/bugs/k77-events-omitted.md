# Event streams omitted versions and stayed open (K77, K38)

**Found by** model-run independent testing, with subscribers that were paused or cut off for a few seconds.

| Omitted | Cause | The stream now |
| --- | --- | --- |
| Versions in a directory that was then replaced | No path leads to them. | Ends after 15 s. |
| Versions in a directory that then left the prefix | The prefix was tested against the later path. | Ends. |
| Versions that arrived before their directory's move into the prefix | They were discarded as outside it. | Ends. |
| Versions just after a partition | Liveness lagged, so content counted as unavailable while a later version passed. | Waits 10 s, and ends if it must omit one. |

A stream also went on after an `error` event.

**Order.** No record says whether a version precedes the move of its directory, so their timestamps decide, with a tolerance of 60 s for a late record of another writer.
A prompt version outside every prefix first waits 0.5 s for a move that it may have overtaken, and one from before a stream's start does not end it.
A wrong guess within that only ends a stream. Larger clock errors can still hide an omission.

Independent testing of the first fix found two faults. A task could record a location just after the task of the move had looked, so each now records before it looks. And two moves
in a row ended unrelated streams, so the chain is traced back.

**Rejected.** Delivering under the old path would leave a file in a consumer's mirror after the event of its directory's move. Ending at every move of a directory would make `sync`
list its tree each time. A quorum sync after each move orders the two without clocks only in one direction.

**Wrong clocks, on entering a prefix.** If the version and the move have different writers, a timestamp counts only if its record is handled within 2 s of it. A late version counts as saved when it was handled,
and a late move ends the streams of its new path whenever a version was handled at an earlier one. So a mover whose clock is over 2 s off ends those streams once for each such move.

**Open, on leaving a prefix.** A version does not record where its directory was. So a save just before a move and one just after it, by a writer with another clock offset, give a lagging peer the same two records,
and only one of them belongs to the stream. Ending the stream whenever either record is late would end it at each later save in a directory that has left the prefix, for as long as any clock is 2 s off.
A laptop would also need its server to forward each such save.
An exact rule needs the versions of all ancestors in each manifest.

**Cost.** A server with watching laptops, and a peer with a stream, decrypt the manifests on the path of each change, and remember up to 32,768 directories. A version without a path ends
all streams of that peer.

**Tests.** `testing/sim/src/scenarios/events.rs`, and `event_stream_waits_for_content_that_seems_unavailable_and_ends_if_it_omits_that`.
