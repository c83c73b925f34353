# Protocol code as async functions over an environment

**Problem.** The simulator must run the shipped commit, gossip and gate code.

| Option | For | Against |
| --- | --- | --- |
| Explicit state machines with `handle_*` and `poll_*`, as in quinn-proto | No executor needed; the durability order can be put in types | Catch-up, handover, cutover and moves are each 5 or more dependent rounds, so each becomes a hand-written continuation. The driver that connects them to I/O is not simulated. |
| Swap Tokio out under the whole peer (madsim, turmoil) | Covers nearly everything | QUIC, TLS and SQLite in every schedule; no model of unsynced writes |
| Async code over four traits: clock, transport, ordered key-value store, signer | Reads top to bottom; retries and timers are simulated too; the signer can be faked | Determinism is a convention (no `HashMap` iteration, no random select), which the simulator has to check |

Only the third was built; the comparison is reasoning, not measurement. The key-value store has one durability rule
(a crash keeps a prefix of the batches, including all synced ones), which SQLite's log and the simulated disk share.

## Choices that followed

- **One table of heads** for acceptors and gossip. A certified head is safe to adopt from anywhere, so catch-up,
  handover, the quorum sync and anti-entropy all use one reconciliation. The cost: an acceptor's history can have
  gaps, which the request lookup must handle.
- **Index pages have random keys too**, and only the root key is sealed under the drive key. The plan was to seal the
  whole index under the drive key, but then no page could leave the writer before the Prepare had shown the newest
  key: a third round trip for every file of more than one chunk.
- **Receipts cover stripes** (a 64-bit mask over chunk IDs), so an acceptor checks "3 holders for each chunk" without the
  chunk list. Their signatures stay with the vote, so a gossiped record has 4 signatures and not 7 to 16.
- **No plaintext hashes.** An overwrite encrypts and sends the whole body; only appends, patches and the mount's edits
  reuse chunks. Finding unchanged chunks in an overwrite was not built.

The first assembled peer (`4d3ae9e`) passed the 12-peer benchmark with no violation on its first run.
