# Roles as a boundary

## Problem

The docs of 0.1.0 said both that a modified client gains nothing and that enrolled peers run this software. Simulator tests showed
that the first was false. A reader could exhaust the ballot counters and delete retained history, a reader's server could become the
only acceptor, and a removed founder's key certified any file. Each handler checked its sender by itself, and most did not.

No timing was measured for any of the changes below.

## Senders

| Option | Result |
| --- | --- |
| A constant in each request type | Not chosen: nobody can read the policy in one place, and a test cannot enumerate it. |
| One table in `core`, looked up at compile time | Chosen. Serving an undeclared method does not compile, and one test calls every row as every role. |

A receiver's roster may lag behind a join or a promotion. So a refused request waits up to 2 s while the receiver pulls the
sender's roster. A removed sender, or a laptop that calls a server's method, is refused at once.

Wrong guess: that shard queries travel only in batches. Dropping their single form failed 26 tests.

## Tighter rules and old logs

Every peer validates every roster record, also years later when it joins. A tighter rule would refuse the log of an existing drive.

| Option | Result |
| --- | --- |
| Enable the rules by a roster record | Not chosen: until someone commits it, the drive is unprotected. |
| Apply them to votes only | Chosen. A certificate already shows that a quorum admitted the record. |

A second acceptor's signature on each change of the shard table was considered, against a false report of a finished handover. It
costs a round trip for each change, and an acceptor of the roster that lies can fork that log anyway.

## Certificates of retired generations

A head keeps its certificate for ever, and generation 0 often has one acceptor.

| Option | Result |
| --- | --- |
| Certify every head again in each handover | Not chosen: it costs a quorum's signatures for each file, and stored heads lack them. |
| Refuse old generations except from acceptors | Not chosen: every server and laptop would need the acceptors for nearly every old file. |
| The same, but only if fewer than 2 signers are still in the drive | Chosen. A server fetches such a head again from an acceptor. A laptop trusts its server, so that it reads old files at an isolated site. |

## Relays

A relay could name any origin and alter replies, such as promises. A signature on each relayed message would cost tens of
microseconds at both ends. The chosen BLAKE3 tag costs a hash, under an X25519 key that each pair derives once from the identities
in the roster, so no stored format changes. It adds 24 bytes to a request and 17 to a reply.

## Forwarded appends

An entry has no room for its author's signature, so the signature travels with the receipts and only acceptors check it. A vote
that 0.1.0 left undecided has none, and must still be completed. So an acceptor other than the record's signer may propose it without.

## Removing the owner of a server

The first rotation could grant the new key to the member's draining servers, with code on those servers refusing their clients.
But the owner controls that code. Voting, storing and copying need no drive key, so those servers get none. The cost is a second
rotation, and so a second full encryption of each file that is saved both during and after the drain.

## Unicode

| Option | Result |
| --- | --- |
| Pin the ICU crates | Not chosen: it pins them for every dependency, and the compiler's tables remain. |
| Refuse unassigned code points | Not chosen: stored names may have them. |
| Embed the case tables, and hide unassigned code points from the normalizer | Chosen: 25 KB of source. A hash of the mapping of every code point equals that of 0.1.0. |

## Decoding

8 MiB of empty items decoded to 256 MiB. A bound on each vector needs every future message to remember it. One deserializer
wrapper that charges each item's size covers all messages.
