# Budgets for replication chains

A holder answers a `StoreRequest` after the rest of its chain has. Requests that wait in this way filled the 32 MiB of each
connection, and the forwards waited behind them, in a cycle. The [first fix](bugs/early-swarm.md) gave each sender 12 MiB for each
receiver and chain position. It copied two of the transport's constants, and did not bound a link that several senders share.

## Reproduction through a relay

5 servers, 4 of them behind NAT, save 120 files of 1.2 MB in 4 KiB chunks. With a fibre hub the old code passed all 4 runs
(5 or 6 servers, 60 or 120 files): the only well-connected server is first in its chains, so no cycle forms. With the hub on
Starlink the order varies, and all 3 runs failed after 63 to 92 s (5 or 6 servers, 120 or 180 files, 20 to 100 MB/s).

## Options

Only the first was built.

| Option | Assessment |
| --- | --- |
| The header carries the number of remaining holders, which selects a budget on every link. | Chosen. A request waits only for lower numbers. It changes the wire version to 4. |
| Further `Priority` values | Every comparison with `Bulk` and the sending order would change. |
| A holder replies before it forwards. | The writer loses backpressure and the report of failed holders. |
| One reserved message beside a shared budget | No deadlock, but one chunk for each round trip when the budget is full. |

A small save can end with 5 holders and an append keeps them, so there are 5 budgets. Each holds one largest message, 16 MiB.
All outbound budgets sum to 176 MiB, below the inbound 256 MiB and the window of 512 MiB, and admit 5,632 streams. The limit
is 6,656, of which quinn may withhold an eighth before it announces freed streams.

## Cost

Release builds on one 32-core machine with other load, at load averages of 50 to 270. Fan-out is the scaled one with 100 peers.

| Run | Old, s | New, s |
| --- | --- | --- |
| Save of 1 GB on loopback, alternately | 4.8, 5.1, 5.4, 5.4, 4.0 | 4.0, 3.6, 4.3, 4.2, 4.5 |
| Its read | 3.0, 3.1, 3.3, 3.2, 4.6 | 3.0, 2.8, 3.3, 2.9, 3.4 |
| Save of 300 MB on `fibre`, alternately | 6.3, 6.4, 6.3, 6.5 | 6.4, 6.4, 6.5, 6.4 |
| The same at a load of about 200 | 6.6, 10.9, 18.2 | 7.0, 7.1, 20.0 |
| 32 concurrent saves of 40 MB, alternately, as the load fell | 11 unfinished at 60, 31.0, 21.4 | 16 unfinished at 60, 30.9, 20.4 |
| Last peer of the fan-out, alternately | 44.5, 45.6, 43.2 | 50.5, 42.4, 66.1 |
| The same with both versions at once, so under equal load | 43.1, 60.1, 74.0, 42.1, 42.2, 42.0 | 43.1, 59.9, 80.3, 41.9, 42.3, 42.0 |

The run of 66.1 s overlapped a simulation on all cores, which is why the last row was measured.

A wrong guess: laptops of the new fan-out had 4.7 MB more RSS, and ea2b83e and its message blame the higher stream limit. That
commit raised the limit above 4,096 only when needed, did not change the RSS, and is reverted. The difference was in mapped code: one file
of the old binary gave 9.7 MB, a fresh copy of that file 15.0 MB, and the new binary 14.9 to 15.2 MB. Why the copies differ is unknown.

## A save beside pins under a download limit

A laptop limited to 30 KB/s pins 19 MB and saves 4.8 MB. The old code failed the save. The chain budgets separate its requests
from the pins' fetches, but it still did not finish in 90 s. Its replies waited in the download limiter, where a short message
overtakes only 128 messages of 4 KiB. With control rank for payloads of up to 32 bytes it takes 0.36 s.

## Saves on a saturated CPU

In the record of fault seed 34, at a load average of 200, 107 large writes ended because the client disconnected after 40 s, and
the workload counted 2 as `unavailable`. So those failures were almost all the caller's timeout. With 8 servers and no short
client timeout, 48 of 48 saves on 1 or 2 cores shared with busy loops succeeded on the old code, in up to 162 s.

A drive without a spare server did fail. 4 servers and 4 laptops shared one core with 6 busy loops, and the servers saved 32
files of 4 MB in 4 KiB chunks at once:

| A chunk's retry deadline counts from | Failed saves of 32 | Old code at the same time |
| --- | --- | --- |
| Its first failure | 16, 3, 0 | 17, 17, 12 |
| That, or the upload's last stored object (chosen) | 10, 4, 1 | 22, 20, 25 |

## Open

- On such a machine a late ping cancels every queued chunk to that holder, thousands of times in a run. That caused
  the remaining failures, and is [fixed](bugs/k56-uploads-on-starved-cpu.md).
- A relay holds one link's budget while it waits for the same budget of the next. A ring of relays could therefore block until
  its callers time out. This is from reading the code. A budget for each remaining hop would exclude it.
- Proxy and neighbour fetches also wait for other fetches, and still share one budget for each priority. They end after 120 s.
- Small reads at a geostationary site took 7 to 16 s at the median in fault runs with 4 KiB chunks. The bound of 8 replies allows
  about 50 KB/s from each source there. That cause is not verified.
