# Recovering from the loss of a quorum

## Problem

With 3 of 6 servers gone, about half of the shards keep 2 of 5 acceptors. No handover can begin, `peer remove --lost` waited for ever, and
`status` said that the removal "finishes by itself". The survivors had nearly every head, by gossip, and most content.

## Options

None but the last was built, so there are no figures to compare.

| Option | Why not |
| --- | --- |
| Export what survives, and import it into a new drive | Copies 40 TB, loses the history, and 2,400 peers must join again. |
| Restore into directories with new IDs | The root's ID is a constant, and every file's content needs new receipts under a new file key. |
| Count quorums among the survivors | One server would be a quorum, and a shard may have no survivor. |
| **One roster record, and a merge generation** | Chosen. |

## Design

The record gives each affected shard a generation of the survivors that is stopped from the start, and then an ordinary one. A cold start
already merges the heads, votes and history of *all* acceptors of a generation, so the commit protocol changed by one condition: a merge generation,
like generation 0, needs no predecessor.

The danger of continuing the logs is a peer with a later head than any survivor, since heads compare by slot. Servers that remain have all
merged. Every other peer discards its records, by the salvage that a corrupt database gets. Until then, servers refuse its heads by the rule
for retired generations.

If the roster's own quorum is lost, every survivor signs the record instead, and one fixed survivor appends it, so two admins cannot both succeed.
The lost side may have extended the roster meanwhile. A peer on that fork replaces its log, but only if its own log still lists the signers.
Otherwise a removed admin could undo its removal. A record with a single voter is not taken from the network, because a removed founder has both
keys that it needs.

## Found on the way

- A listing counts cached content as available, so it cannot tell what is lost. `/v1/replicas` asks the servers.
- No read shows the etag of a file without content, so `put --force` and `rm` could not replace it. They now take it from a refusal.
- An independent test found that clients destroyed the only copies of undone saves: `sync` deleted 12 of 12 new files, and the nightly `get -r` replaced
  12 newer files of a backup. Their bases said that the drive had those versions. A recovery now changes the `history_id` under which bases are stored.
  Checking each base against the file's history would spare needless copies, but costs a request for each file and cannot tell a collected record from an undone one.

## Not done

The simulator does not draw recoveries. The tests use 6 servers. With 60 survivors, each copies the history of every shard that lost its quorum
until the handover ends, which is not measured.
