# An import that exceeds a slow site's downlink

**Problem.** A certified record has about 870 bytes, so an import of 2,500 files a second sends each site at least 17 Mbit/s. Other writers' records would
queue behind it at a slower site. The goal is that the paths which its peers use are current within 5 s.

| Option | Result |
| --- | --- |
| Slow the import to the slowest site | Rejected: one satellite link would limit the drive |
| Drop the excess, and leave it to anti-entropy | Rejected: a server would not know that a directory is stale, and its reads would be wrong for minutes |
| Senders keep each site's used directories | Rejected: state for each site on every server, and the first read of another directory is still stale |
| **Above a writer's share, send 17 bytes for each record** | Chosen: the site knows what it lacks, and fetches what it uses |

[Gossip](../docs/design/gossip.md) has the rules. A hint is not signed, and only causes a fetch of a certified head, so safety does not depend on it.

- The share is for each writer, so a colleague's save arrives in full, as before.
- Records of directories are always sent. Without them, a server could not tell which hints are in a watched tree.
- The first version also hinted the records of the site's own shards. Acceptors need those for their next vote, so they get them.
- A hint that arrived after its head stayed in memory. It is now dropped at once.
- Other sites do not pull a shard from a server that has hints in it: they would list it over the slow uplink, and find nothing.

**Evidence.** `used_paths_are_current_while_records_of_import_follow` checks the goal in virtual time, with anti-entropy blocked. Hints at a real link's limit were not
measured. `benchmarks/beside-import.py` does that on an idle machine.

**Limits.** An import with many small directories gains little. The importer's own saves to other directories share its budget, and cost a slow site one more round trip.
Anti-entropy's pulls of the remaining records have no lower priority than other gossip.
