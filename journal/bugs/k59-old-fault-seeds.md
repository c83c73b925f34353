# Old fault runs whose violations were never explained

Found by a model's review of [fault testing](../fault-testing.md) and [overload](../overload.md). Their records were not kept, and the fault kinds have changed since, so a seed now gives another schedule.

The repeats used a release build of d17f4ca on a shared machine, at load averages of 90 to 300:

```sh
meshdrive-testbed faults --profile field --sites 10 --servers 10 --laptops 14 --retention 60s --cache-quota 1MB \
  --workloads directories,large-files,pins,restores,webdav --seed 38 --duration 8m
```

Where it was measured, the fleet got 3 to 6 cores, while 40 to 57 of its threads were waiting for one.

| Seed | Rate | Result |
| --- | --- | --- |
| 34 | 50 | **Progress** (4,957 of 19,723 writes, and no large one) and **Visibility** (45 of 3,133 probes). The audit read every retained version. |
| 38, twice | 50 | **Progress**, and a removal of two servers did not end in 300 s, so no audit ran. Almost no save succeeded for 2 minutes of the drain. |
| 38 | 50 | **Progress**, and a server was not ready after 120 s, so no audit ran. |
| 38 | 10 | Passed: 25 faults, 9,057 versions. That removal took under 50 s. |
| 56, with `pinned-writes` and `--watcher-stride 4` | 10 | Passed: 6,818 versions. It was not run at the full rate. |

No run had a violation of any other rule, apart from the missing audits.

| Old violation | Finding |
| --- | --- |
| Seed 34, 31 of Progress; seed 38, Visibility | Both rules fail again when the fleet lacks CPU time, which is the documented limit under overload. |
| Seed 56, a server not ready after 120 s | The same symptom occurred in seed 38. The server's log shows roster commits that timed out, and its status one shard in `catching_up`. That fits the proposer of a replacement, which is not ready until its roster slot is decided. |
| Seed 38, 1 of Retention | Not reproduced. The rule also fires if an audit's read hangs for its 40 s and the version expires before the retry. That build had a bound on replies that made large reads that slow. This is an inference. |
| One unread violation of an overloaded benchmark | Its record is gone. Seeds 1 to 4 of that benchmark each broke Progress. |

On the same machine with little else running (load average about 25), seed 38 passed at the full rate on e47add5: 24 faults, among them a drain and a retirement, 25,294 versions and no violation. That was one run.

## Seed 34 on few cores

`benchmarks/starved-faults.sh` leaves out the `throttle` fault, which was added since, so a seed has the schedule of the runs above. Seed 34 begins by restarting all peers.
A debug build that got about 4 of its 6 shared cores failed there: 1,076 of 6,758 writes succeeded, and a geostationary server was not ready after 120 s. The drive recovered when the load ended.

**Wrong guess:** that repair and collection take the processor from saves. A trace by method, on 12 shared cores, had no method of repair among the busiest 14 of any 10 s but the confirmations of trees. It was the
reverse. In the 20 s in which the shards waited for their new epoch, the acceptors refused about 132,000 reads of logs and 8,500 Prepares, beside 4,000 requests of the recovery. Each waiting call
asked 5 acceptors for each directory of its path, every second.

| Option | Verdict |
| --- | --- |
| The acceptor holds a request until it is ready | Not built. Held requests would fill the connection's budget, which the recovery's own requests need. |
| One request a second for each peer and shard | Not built. The calls were spread over so many shards that it would save little. |
| 4 requests a second to each acceptor, for all shards that it has refused | Chosen. The first answer for one of them unblocks all. |

**Open.** With that limit, a release build of e0b1d7a ran seeds 34 and 56 three times each, with 100 s of load on 6 cores of their own. The two fleets used 10.3 of their 12 cores.
My timeout of 280 s ended every run before its verdict; seed 56 was in its final audit then.
