# The root entry of a home at a cut-off site

**Problem.** Each path in a home resolves through its root entry, which a hash shard has decided. A site could lack it in two ways. `volume create` returned before gossip had brought it there.
And a peer takes no head of a shard whose epoch it has not entered, so one that lost its disk in an outage could not get it from its neighbours.

| Option | Assessment |
| --- | --- |
| Derive the entry from the volume's row | The row does not show that a writer without it took the name first, and it has no etag or times. |
| Put the entry into the roster | It would travel with the roster. It needs a second record for each creation, and a save that finishes an interrupted creation cannot write one. |
| Let the head store take it in any epoch | A restore can undo it. The head could then escape the check of an epoch, or be merged beside another record of its slot. |
| **A copy of the certified record outside the heads, which only path resolution reads** | Chosen. Only this one was built. |

A creation or a move returns once 2 servers of the site have synced the roster and the entry, so one may lose its disk.

## What the home schedules showed

They ran at about 0.6 s each in a debug build.

| Failure | Cause and change |
| --- | --- |
| A peer with a copy could save, but not read after a move. 3 of 583 schedules. | The published view made each transaction depend on all its ancestors, the root entry included. A dependency now never leaves its volume. |
| A listing of the root directory omitted a home whose path had resolved. | Listings read heads. A copy now raises the log's [floor](offline-floors.md). |
| A complete pin lacked files of a home. | Its laptop opened a stream and listed while its servers were entering the home's epoch, and so listed its stored heads. Such a listing now counts as a gap of the streams. Hash shards had the same fault. |
| A replacement named an old boot ID of a cut-off server. 4 of 1,456. | The roster's acceptors had lost its registration with their power or their disks, and kept an earlier one. A server now registers again after any of them restarts. Ignoring the boot IDs that the roster shows to be old did not suffice, since most are never named there. |
| The checker panicked, or blamed the roster's shard. | It paired the shards of two rosters by position, and a new home shifts the roster's own row. |
| A version had no off-site copy 2 minutes after the loss of its holder. | Not explained: the sender's pass did not ask for that tree. Reading the code for it showed another cause, which a scripted test confirmed. A sender that started while the off-site holder was absent left it out of its baseline, and so ignored its loss until the next full pass. |
