# A peer that joined after the backup reported only unreachable servers

**Symptom.** Five servers were restored from a backup and began an epoch. A sixth, which had joined since, then called them unreachable,
and its `no_quorum` advised `recover --lost` of all five.

**Cause.** Peers find a fork of the roster by comparing positions. A server told an unknown key only its version, so that peer
could not tell a server that is behind from one on another branch. It offered its records for ever.

**Rule.** Every reply to a roster pull has the replying peer's position. A log that lacks this peer, and is no prefix of this peer's log,
can never list it. The peer reports `enrolment_undone` in place of all other problems, unless a quorum of its own roster's acceptors is live:
then the other server is the one that must leave its branch. Each later pull from that server repeats the decision.

| Option | Result |
| --- | --- |
| Opening the comparison with the acceptors to unknown keys | Rejected by reading. A laptop reaches other sites through its gateway, which relays for no unknown key. |
| Enrolling the peer again from its old record | Rejected. The peer presents the records, so it can omit its own later removal. It would also get another ID, which its receipts name. |
| A cold start that waits for such peers | Impossible. The restored servers have the same disks and messages as in a drive that nobody has joined since. |

So joining again is inherent, and [disasters](../../docs/disasters.md#what-was-undone) states it. An unknown key now learns 64 bits of the newest record's hash, which authorize nothing.

A laptop whose check had failed chose among all servers until one answered. Only those at its site can answer an unknown laptop, so failed checks now alternate.
