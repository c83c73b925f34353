# Local epochs

**Problem.** A shard without a ready quorum continues only in a new [epoch](history-epochs.md), which was a roster record. So a home that lost power during an outage of its uplink stayed down until the uplink returned.

## Options

All but the last were only reasoned.

| Option | Assessment |
| --- | --- |
| A cold start without an epoch, as before epochs existed | Right after a power failure. After a restore, one epoch has two histories, and laptops drop saves silently. |
| The same, only while the roster is unreachable, with an epoch at the reconnection | Safety rests on a timer: after a restore of the whole drive, the home's servers may simply start first. Until the epoch, a higher head of the undone history replaces new saves. |
| Detecting a restore by inode numbers or change times | A block-level snapshot keeps them. |
| Epochs that the roster grants in advance | A backup from before the use of one uses it again. |
| A log for each home that decides its epochs and generations | That log needs its own cold start, branches and dissemination, and `recover` must override it. |
| Generations that the home adds by itself | Their numbers collide with those that the roster adds meanwhile. |
| An epoch as a range of ballot counters | After a restore the ranges overlap, so a certificate's epoch is ambiguous. |
| **A signed statement with a total order, whose ID each ballot carries** | Chosen. |

## Why it is small

- An epoch is the first phase of Paxos for a whole shard, so it needs no agreement: the highest one wins, and merges the states of all participants.
- Votes sign the ballot. With the ID in the nonce, no certificate format changes, and verification needs no statement. Homes are new, so no old ballot has random bits there.
- The statements are part of the roster in memory, and `RosterPosition` has their digest. So every request that fetches a newer roster fetches them too, and the code that enters epochs, looks up heads and saves undone ones again is unchanged.

What a generation gives a roster's epoch had to be replaced in 4 places: requests carry their epoch, promises rise above the inherited votes, inherited votes are recognized by their age, and a lookup does not infer a record's epoch from its roster version.

The fast ballot has no nonce, so a local epoch has no fast commits. In an outage the roster lease has expired anyway.

## Results

With 4 servers at the home, one of them wiped, and 5 clients writing, laptops saved again 1.9 s after the whole site was restarted (one run, debug build).

The simulator's restore schedules got a variant with a home. Its first 1,100 schedules had 6,905 restores, 162,540 stored heads in local epochs and 15,615 undone heads, and 2 failures:

| Failure | Cause |
| --- | --- |
| A save after the last restore was undone | The schedule drained one of 3 servers, so the home probably had a remote acceptor in a later epoch, which the restored ones did not know. Both sets of acceptors can save then, and look the same to the site, so one history must lose. The save was handed over. The checker now exempts saves of a peer that lacks the home's newest acceptors, and the design page states the limit. |
| A catalog and a history differed in one version | The history seems to show a version of an undone history, which [epochs](../docs/design/epochs.md#limits) lists as a limit. Both epochs were the roster's. It was not explained further. |

The first diagnosis of the first failure was a server that had supplied newer heads between the survey and the merge. That race is possible, so the merge now prefers a local epoch's state by itself.

With records collected in the home, 2 of the first schedules dropped an undone head silently. A collected prefix names each record's epoch by its roster version, and we had let a local epoch count
as the one before it. Such a prefix now proves nothing there, which can cost a peer that was away for the records' lifetime a needless conflict copy. A record that names its local epoch would avoid that.
After that change, 300 schedules passed. The mutation `home-restarts-without-epoch` has not been run.

## Not done: local epochs for the hash shards

They would end the [wait for a missing acceptor of the roster](bugs/cold-start-waits-for-roster.md). Three things differ there. Old ballots have random nonces. A cold start would add 256 statements
that every peer keeps. And a restore can undo a grant that another shard still attests, which only a roster record tells all shards.
