# Absent servers

After a power loss, a shard waited without limit for a server that did not come back. Saves also stopped for as long as a drive's
second site was down. Both needed an admin's `peer remove --lost`, which cannot be undone.

**Decision.** A server that has been down for the repair delay counts as failed. A cold start then omits one such acceptor, and saves
no longer need such a site. With [epochs](history-epochs.md), a server that returns follows the others, and saves again whatever only it has.

| Option | Result |
| --- | --- |
| Waiting for all, as before | Safe with 2 old disks and a missing server at once, but a fleet of many servers rarely has all of them after an outage. |
| Omitting 2 of 5 | Rejected. One old disk among the other 3 could then undo a save. |
| Omitting one at once | Rejected. Servers start minutes apart, and a restore is when the late one matters most. |
| A separate setting | Rejected. The repair delay already says when a server counts as failed. |
| Each peer's own clock alone for the second site | Rejected. A laptop that starts would wait the whole delay again. A site also counts as absent once the roster log has no acceptor there. |

A cold start keeps at least 3 participants, and a quorum whose disks are not empty. So 2 empty disks and an absent server still wait.

## Cost

- The omitted server counts as one of the 2 lost disks that a shard tolerates. If 2 others were restored from backups, a save can be undone until it returns.
- While saves go on at one site, the loss of that site loses them. Repair copies them when the second site returns.
- Any 2 crashes still lose nothing.
- The delay counts from the start of the waiting peer, so a drive that restarts without a server waits 15 minutes by default.
- On a drive of at most 5 servers no acceptor is replaced, so each peer that starts waits the delay before it saves at one site.

The simulator's schedules with a repair delay of 1 s now allow one lost disk in a set of 4 or 5, where they allowed 2.
