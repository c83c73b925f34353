# One signature for many votes and records

**Problem.** Every server verified 5 signatures for each save: the writer's and 4 votes. That is 1.1, 7.6 and 22 ms of the fleet's CPU time at 6, 42
and 120 servers, so further servers added no capacity. The goal is 0.2 checks on one server for each file of an import.

**Decision.** A `Signature` is an Ed25519 signature, optionally followed by a Merkle proof. The digests of votes and records are unchanged, and so is the
encoding of a signature without a proof, so the certificates of formats 2 and 4 verify as before. [Fast commits](../docs/design/fast-commits.md#batches) has the rules.

| Option | Result |
| --- | --- |
| MACs in place of votes' signatures | Rejected: a modified writer could forge a certificate for third parties |
| One verification for each site | Rejected: one modified server could inject records there |
| A request with 64 records and one reply | Rejected: its slowest record delays all, and it is a second commit path. The transport already puts simultaneous requests into one message |
| Sign the tree before the sync, and send each proof after its own sync | Rejected: a neighbor's proof reveals the proof of a vote that a crash can still undo |
| Nodes of 32 bytes | Rejected: up to 193 bytes of proof, 5 times in each certificate |
| **Nodes of 16 bytes, hashed with their position and a salt** | Chosen: 33 to 113 bytes |
| Receipts under one signature | Not built: signing them is 1.4% of the servers' profile |

**Why 16 bytes suffice.** A writer chooses the digests that an acceptor signs, so it could prepare a collision of truncated hashes in 2^64 steps. The signer
draws the salt after the digests are fixed, and the signed root covers it, which leaves only a second preimage. The position in each hash keeps one
attempt from matching several nodes. A modified signer can make two digests collide, but it could also sign both.

**A vote has several valid signatures now,** since a repeated request may be answered from another tree, and so has a record. Votes count together only if
their proposals have the same writer's signature. The retry of a lease call builds its record again, so those records are signed alone.

## Measurements

`benchmarks/imports.py BINARY --rows put`: 6 servers and 6 laptops on loopback, files of 4 KiB, 100 in a directory. These are single runs of development
builds on a shared 32-core machine at load 50 to 160. The count depends on the rate, because a batch closes after 3 ms without a new record.

| Version | Checks on one server for each file |
| --- | --- |
| Before | 5 |
| Shared signatures | 0.64 |
| Holders sync in batches, so a batch's votes are ready together | 0.57 |
| No false [overload](imports.md#wrong-guesses) | 0.39 |
| 6 workers on the laptop; `put -r`, `sync`, `rm -r` | 0.30, 0.28, 0.28 |
| The same with a fifth of the rate, on a starved machine | 0.53 |
| Release build of 7feb2447 on a quiet machine, 3 runs | **0.44 to 0.51** |

Verification fell from 12.4% of the profile to about 3.4% of the servers'. The first row's gain in total CPU time was within the noise.

About 0.15 of the remainder came from the 2 or 3 grants of each new directory, which were signed alone. They are batched since 7feb2447; a starved
machine showed 0.50 with that and 0.53 without it. Scattered saves, 4 at a time on each of 6 laptops, need 3.9 checks: only votes that share a sync share a signature.

Fleets of more than 6 servers were not measured. A batch that spans many shards has more distinct acceptors there, and so more roots.
