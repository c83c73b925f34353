# Corrections of the fault test

The checker was written from the promises before any peer ran. These are all the changes made to it, or to the load,
because of a failed run. None changed a limit, a timing, a seed or the mix of operations. 7a50c7f also added the fault
`throttle-all`, so a seed gives a different plan of faults before and after that commit.

| Commit | Reported | What the record showed | Replacement |
| --- | --- | --- | --- |
| 3c3e08d | Replication: a reply through `server-0` named `server-0` as a replica. | The load had sent the same idempotency key through `server-2` at the same time. That peer was the writer, and both calls returned its result. | A success needs 3 replicas besides one of the peers that had sent the write by then. The rule now covers retries too; before, only first attempts. A write that is sent once is checked as before. |
| 3c3e08d | ExactlyOnce and Durability for version 1 of 26 paths. | All 26 were parent directories, announced by events with `kind: directory`. No write names them. | The load records only the events of files. |
| e1f4ec8 | Revocation: a removed server wrote a version under the new key. | Its attempt was interrupted. The retry through `server-4` saved the write; the rule had blamed the first attempt's peer. | It is a violation if every attempt that can have applied the write went through a removed peer. This also catches a write that a remaining peer refused first, which the old rule missed. |
| 7a50c7f | JustifiedRefusal in an overloaded benchmark. | The rival was an `outcome_unknown` write whose version nobody read, since the benchmark has no audit. | In a record without an audit, an indeterminate rival justifies the refusal. Fault runs always have an audit, so their rule is unchanged. |
| b235c0b | OfflineReads, on a laptop that had acknowledged retries of overwrites. | That was the product's fault. But the record showed that retries reach the pinning laptops, against the load's premise. After a forwarded append such a laptop lacks the base, and P4 forbids its older version. | A peer's own append or patch suspends the rule for that file until the pin is complete again or it has read that version. That is weaker by this case. All 31 violations of that record remain; a first form without the read hid 7. |
| 76b87ab | Nothing: a gap in a run that failed otherwise. | After a read had hung for 40 s, the audit's progress timeout had passed, and it silently skipped its appends. | The timeout restarts before the appends. That is stricter. |
| 7cba5ca | The mount's UnsavedEdit, after `fsync` failed with `EIO`. | The edit had been kept. The `close` that followed, whose result the program ignored, lasted until the partition ended and logged no failure. A save removes the kept copy. The program then deleted its temporary file. | After such an `fsync`, a successful `close` counts as a confirmed save, which Durability checks. Otherwise the edit must be kept, as before. The 5-minute run was not repeated. |
| Seed 53 | OfflineReads: a complete pin answered 404. | The setup had created the file 27 ms earlier, at a site 32 ms away. P4 allows that. | The setup waits until every server has the file. The rule is unchanged, and laptops get no extra request. |
| Seed 53 | Visibility: 5 of 106 probes failed, on `field` with 4 sites. | All 5 fell in a one-way partition of the only site that accepts inbound connections. The readers were behind NAT, so they had no route to any other site. | If that site is the only one, the sites that it cannot reach count as disconnected too. With 2 or more such sites, as in every run of docs/testing.md, nothing changes. |
| Seed 4, overloaded | ExactlyOnce: 8 appends were applied twice. The 8 late versions also caused 193 of Convergence and EventCompleteness. | All 8 were appends of the final audit. After `outcome_unknown` it had retried each through a peer of another member, where the key does not hold. | The audit retries through peers of the first member. No rule changed, and that member must now succeed by itself. |
