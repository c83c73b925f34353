# Tickets, settings, purges and plain errors

## Problem

Tickets existed only as signed text, so nobody could list them, and only a key rotation ended them, all at once. Retention, links and addresses
were fixed at the founding. The loss of the only admin peer could not be repaired. Errors quoted the protocol, in up to 600 characters.

## Decisions

No alternative was built, so there are no figures to compare.

| Subject | Chosen | Rejected |
| --- | --- | --- |
| Tickets | `invite` commits the terms to the roster. A rotation ends the tickets for and by each member that lost a peer or a role. An unrecorded ticket, as from 0.1.0, still ends at any rotation. | A list on the issuing peer: it is lost with that peer, and acceptors cannot enforce it. |
| Audit trail | A view of the roster log, which is signed and on every peer. The time is the ballot's clock. | A second log |
| Recovery key | An enrolled laptop of the admin whose private key exists only on paper. It gets every grant, and needs no new rule and no quorum. | A permanent ticket: a join needs the roster's quorum, which the same disaster may have taken. |
| Mistyped site | Refuse a name at an edit distance of 1 from another, unless it looks like one of a series or `--link` is given. Say when a peer is alone at its site. | `--new-site`: scripts that follow the docs of 0.1.0 would fail. |
| Purge | A roster record with the file, the tree and the version. Reads refuse at once, and holders release the tree after an hour. | A record in the file's log: pins and caches answer without it. |
| Errors | One function in the node replaces a cause with protocol terms by advice, and logs the cause. | Rewording each source: the same texts serve the log and the simulator. |
| The only inbound site | Start a copy of one of its servers' keys under the same DNS name. It relays before it has caught up. | A new server: its join needs a quorum, which sites behind NAT cannot form without a relay. |

## Faults of the first draft

- A purge named only the version, and a recovery, which may reuse version numbers, cleared all purges. That made purged content readable again. A purge now names the tree.
- `restore` ignored purges, and holders kept purged trees for the whole retention period.
- Removing a member that had no peer left did not revoke its tickets.
- The refusal of a mistyped site named an existing site to the holder of a spent ticket.
- Every failed read began with "cannot read this now", so `put`, `rm` and `mv` said that too: they read first. Reads now name no outcome.
- `settings --retention 30m` would have dropped the history of someone who meant months. A shorter period needs `--force`.

## Not done

`log` does not mark purged versions. A purge does not reach the copies in caches, or the chunks that later versions share. The simulator draws
tickets, but no settings or purges.
