# The messages of a save

## Problem

At 2,400 peers, saves failed from 200 a second on, and a third of each server's CPU time went to wake-ups
([where-the-time-goes.md](where-the-time-goes.md)). A model's review of the code counted about 400 messages for a save at 30 sites, and 1,300 with slow servers.
The goal was 200, and no more under load.

## Count

`cargo test -p meshdrive-sim message_counts -- --nocapture` **simulates** 30 sites, 60 ms apart, with 4 servers and a laptop each, and 64 shards.
Each save is a new file of 10 KB. Requests, notifications and replies between different peers count alike. Heartbeats and other idle traffic are left out.
"500 a second" lasts 2 s, so its first fifth still has direct votes and its first half pushes. "Slow" is 50 saves a second with 200 ms added to each message to a server.

| Messages for a save, 6a77c4d9 → now | Lone | 50 a second | 500 a second | Slow |
| --- | --- | --- | --- | --- |
| Votes and proposals (`UPDATE_PROPOSAL`) | 179 → 150 | 179 → 150 | 34 → 28 | 191 → 150 |
| Announcements, forwards and their replies | 301 → 124 | 301 → 124 | 154 → 86 | 493 → 144 |
| Reports of suspects | 0 | 0 | 0 | 357 → 0 |
| Pulls of anti-entropy | | 6.0 → 0.2 | 0.7 → 0.6 | 8.5 → 4.9 |
| **Gossip** | **480 → 274** | **486 → 274** | **188 → 115** | **1,049 → 299** |
| The commit and its receipts | 27 | 27 | 27 | 41 → 32 |
| Pushes of content, and pings | 75 | 75 | 39 | 79 → 82 |
| The writer's lookups | 12 → 11 | 7 | 6 | 6 |

The review had missed the 90 replies to the assemblers' forwards, and the reports: when all servers are slow, each reports its site's others to all 119.

## Changes

The gains are those of the rows above, split by the code's arithmetic. The changes were not built one by one.

| Change | Gain | Cost |
| --- | --- | --- |
| The announcement goes to one server of each site, which forwards it only if the assembler has not | 87 of each broadcast's 119 | A site whose assembler and receiver have both just failed waits for anti-entropy, about 1 s |
| Assemblers request no replies. A server that has to forward an announcement does, 4 times a second. | 90, and all reports in the slow run | A failure is noticed at the next file that the failed server assembles, not at the next file |
| A proposal leaves its site only for a file that has changed in the last 10 s | 29 | The first overlapping append to a quiet file learns its base 30 ms later |
| Above 50 forwards a second, a server sends one batch every 20 ms | About 40 of 87 at 500 a second | Up to 20 ms there, for 3 of a site's 4 servers |
| A writer waits 100 ms instead of 10 for its relay, and asks suspects last | 2.6 → 1.6 broadcasts in the slow run | Without direct votes, 100 ms for each relay that has just failed |
| The acceptors cover for a silent writer in turn, 250 ms apart | 1 late broadcast instead of up to 5 | 250 ms for each failed acceptor |
| Anti-entropy accepts a digest that the shard had before the request, at the reply or 50 ms later | 6 at 50 a second | A lost record arrives 50 ms later |
| No server is reported while 8 are suspect | Not measured: it leaves about 8 reports in 6 s | A ninth failure waits for the heartbeats |

The first three and the fifth apply only above 32 servers. In a smaller fleet the copies are few, and they keep the delay at half a round trip when 2 servers of a site fail at once.
Random schedules have at most 8 servers, so only the scenarios in `testing/sim/src/scenarios/message_counts.rs` run those paths. They check P4 with 3 failed servers at both the writer's and a reader's site, and with a silent writer.

## Direct votes against messages

| At 50 saves a second | Gossip | A site has the head, after the writer's success |
| --- | --- | --- |
| With direct votes (chosen) | 274 | At once |
| Without, in a large fleet | 144 | After 30 ms |

The second row was counted by leaving out `UPDATE_PROPOSAL` in the simulator. Its code is the commit "Skip direct votes in large fleets". It meets the goal, and adds half a round trip to every save-to-read, at a
load where servers are mostly idle. Above 200 saves a second direct votes stop anyway, so the drive has the cheaper design when messages matter.

**So a lone save misses the goal of 200, and no design that gives every server the head after one round trip can meet it.** Each of the 29 other sites needs 4 votes straight from the acceptors, and each of the 90 other servers needs the head:
206 messages before the commit's own.

| Option not built | Why not |
| --- | --- |
| Only 4 acceptors send their votes | 30 fewer, but one slow acceptor would then delay every site, where now it delays nobody. |
| No announcement after direct votes | 29 fewer, but nobody would notice a failed assembler before the heartbeats, and a quarter of a site's records would wait for anti-entropy. |
| Assemblers forward in batches too | At 50 saves a second each has one record in 80 ms, so a batch would cost more time than the votes gain. |
| One assembler for all files of a site | Larger batches, but that server would get 1,000 votes a second at 200 saves. |
| A relay skips a record that it knows | It has usually just assembled it, or got it from the assembler, which says nothing about the other sites. |

## On real processes

These runs had a development build and 36 servers at 9 sites, on 32 cores with a load average of 80 to 140 from other work. So their times say little, and each is one run. The checker found no violation in the two office runs.

| Load | Result |
| --- | --- |
| 15 new files a second on `fibre`; 2 servers of one site are killed | None of 418 failed. During the fault, the p99 from success to visibility was 36 ms. |
| 150 office saves of 4 KiB a second, on loopback | None of 2,847 failed. A server used 25% of a core, or 1.7 ms for each save. |
| 400 a second | **1,647 of 5,773 failed**, while a server got 22% of a core. The machine had no more to give, and servers did not yet refuse work. |

`perf` on 4 servers at 150 a second, with 2,340 samples:

| Share of a server's CPU time | % |
| --- | --- |
| QUIC's connections and endpoint, with their system calls | 21 |
| The runtime, wake-ups and stacks that were cut off | 23 |
| Ed25519, five signatures for each record | 11 |
| Storing a head, with all its observers | 10 |
| The rest: over 20 tasks, none above 3% | 35 |

Row reads are 8% and decoding is 3%, spread over those rows and many callers. So the largest part is the cost of each message, and no further change for CPU time was made.
By arithmetic, a server of 120 at 500 saves a second now sends and receives about 600 messages of gossip a second instead of 1,000. **Whether that meets the target of 500 saves a second was not measured here.**

| What stands in the way | Why it stays |
| --- | --- |
| 29 announcements cross the WAN for each save | A site makes only 17 of 500 saves a second, so its relay has nothing to batch. Batches across sites need another hop. |
| Every server verifies every certificate | Trusting the forwarder would let one modified server forge heads for its site. |
| Without direct votes and pushes, a read at 500 a second has 1.5 more round trips than at 50 | Together they take about 215 more messages for each save. |
