# Membership: tickets, pending removals and the choice of acceptors

These choices were made by argument and checked by tests. Only the figures marked as measured were measured.

## Tickets

The problem: a machine must join while no admin is online, and a ticket must not undo a removal.

| Option | Result |
| --- | --- |
| Commit each ticket to the roster | One more record on every peer for each invitation, used or not. Rejected. |
| Signed terms, void when the invited member is removed | A stolen laptop may hold a ticket of a member who stays, or of a colleague. Rejected. |
| Signed terms, bound to the key version | Chosen. Any rotation revokes every ticket. The cost is reissuing open tickets after a removal. |

The ticket holds a private key and the enrolment holds only a signature, so the roster, which every member reads, does
not reveal a ticket with uses left. Only the enrolling server checks the expiry: if acceptors read their clocks, a vote
cast just before the expiry could never be completed.

## Removing a member who owns servers

The first version drained the servers and then removed the member, as two calls of the admin's peer. If that peer died
in between, the member stayed for good, and a removed admin could cancel its own drain. Now the first record stores the
whole removal as pending. It suspends the admin rights of those named, and lets any server commit exactly that removal.
Removing the member's laptops in a first rotation was rejected as the default, because every rotation makes each file's
next save a full upload.

## Acceptors

A greedy pass over rendezvous weights makes the choice a pure function of the eligible servers. Counting each server's
shards would balance better, but the result would depend on history, and two servers with different views could move a
shard back and forth. With 36 well-connected servers and 257 shards, a test holds each server between 17 and 52 shards
around the mean of 35.7.

Absences are timed by the rebalancer and not taken from the liveness service. After a long partition that service
reports every other server as long absent, and a server that regained a bare majority first would have replaced the
rest.

## The roster file outside `state/`

With only the first record outside `state/`, the founder of a grown drive would restart after a disk loss as the only
acceptor of an empty drive, and any peer could be left knowing only replaced servers. The file is therefore extended as
the servers change. The first record signs the hash of the first roster and does not contain it: for 2,400 peers the
roster and grants have 467 KB (measured), which every promise for slot 2 would have carried.

`cluster init` hard-links that file. Measured for 2,400 peers: 39 MB and 3.7 s with a development build on a loaded
32-core machine, where copies would take 1.1 GB.

## Measurements

`docs/membership.md` has the removal figures of commit `0ab084c`. The first running version, `4d3ae9e`, was run
alternately with it: removals took 0.85 to 1.29 s, and save-to-read p99 around them was 999, 557 and 924 ms. In both, most
of the added latency is in the save and not in visibility. Its cause was not isolated.

The following are single runs of a development build on loopback, with 256 shards, on a loaded 32-core machine. Except in
the last row, four clients were saving and no save failed; the slowest took 0.9 s.

| Operation | Time |
| --- | --- |
| 20 servers join a drive of 4 at once, until the shards settle at 39 to 64 a server | under 9 s |
| 300 laptops enrol, 50 at a time, without being started | 36 s |
| Removal of 3 live servers with a few MB of replicas | 3.1 s |
| Removal of a server that was just killed; the same with `--lost` | 5.9 s; 7.7 s |
| Removal with 2,400 enrolled peers, of which 30 servers run | 0.8 to 0.9 s |

## Published figures

These were in `docs/membership.md` until 5aff9559, and were not measured again.

Three runs with three removals each, at 50 saves a second. The 300 peers and an emulated WAN with 60 ms round trips
shared one otherwise idle 32-core AMD EPYC machine.

```sh
meshdrive-testbed bench --binary target/release/meshdrive --profile fibre --sites 15 --servers 45 --laptops 255 \
    --duration 36s --fault remove --victims laptop-0,laptop-2,laptop-4
```

| Figure | Result |
| --- | --- |
| From the call to the end of the cutover | 0.80 to 0.98 s |
| Failed saves; checker violations | 0; 0 |
| Success until visible around a removal, p99 | 84, 68 and 70 ms |
| Save-to-read around a removal, p99 | 409, 704 and 739 ms |
| Save-to-read before the removals, p99 | 353, 335 and 308 ms |

"Around" covers about 460 saves a run, from 0.5 s before each removal until 2 s after its cutover. All commits were classic.
