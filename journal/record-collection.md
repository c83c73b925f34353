# Collecting records

Each overwrite leaves about 3.6 KB on its acceptors for ever, which is 5.7 TB a year at 50 writes a second. A prototype collected those
records. It is not in the product, because it weakens the atomicity of file sets, and some failed schedules are unexplained.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Each acceptor deletes by its own clock | No extra commit. But a reader cannot tell a collected record from a gap, and one fast clock breaks the rule that a quorum has every request ID. |
| A decided *horizon*, the first retained slot and version, for which each voter checks its own clock | The others must be able to complete a minority's vote. A new acceptor would block that slot for a retention period. |
| A decided horizon with the signatures of 3 witnesses | Any acceptor can verify it at any time. It costs one no-op for each changed file and lifetime. |

## The prototype

- A record lives for `retention`, and at least 60 s. Each acceptor samples the heads of its logs 8 times in a lifetime, on its own uptime. So the save
  path writes nothing more, and old histories need no migration.
- Every record repeats the horizon, as a third variant of the encoding of `lease`. Old records keep their hashes.
- A witness signs only if the other parts of all collected transactions are settled. An intent that is still a head, and whose primary slot is collected, is then aborted.
- It also requires that the newest version's delta is complete, since completion reads the history.
- A directory's entry decides parent intents that it does not name, so its log is never collected.
- A call whose first proposal's slot is collected ends with `outcome_unknown`.

## Results

| Test | Result |
| --- | --- |
| Simulated saves by rename, peak metadata rows of the fleet without the chunk index | Over 120 saves, under 1.25 times the peak over the first 30. Bytes and memory were not measured. |
| 5 mutations of those rules | Each violated a rule in its scripted scenario. The rule for deltas had none. |
| Fault runs with a retention of 4 to 20 s: one of 200 s and three of 6 minutes | No violation |
| 28,147 schedules, of which about 1 in 14 lasted several lifetimes | 25 failed, all among the long ones |
| 2,000 long schedules from other seeds, after the first two changes below | None failed, with 5,976 advanced horizons |

## What failed

- **An append applied twice (fixed).** The guard against a lost request ID covered one commit, but a small append has several and can be forwarded. The guess
  that its deadline covers that was wrong: a timeout may exceed the lifetime. All commits and forwarded requests of a call must share the first slot that may hold it.
- **The long schedules outlasted the recovery checks.** At a pace of 8 to 20 s, leases and message delays exceeded their 120 s, and were capped at 20 and 35 s.
  That delayed messages caused the lasting `checking_replicas` is a guess.
- **A file set was shown in part (open).** The gate counted a link to a collected part as satisfied, and so never raised the floors of the other parts. A connected
  server then answered an `Exposure::Shown` read from a floor before the transaction. A fix must invalidate such floors without knowing the other parts.
- **Three schedules did not recover (not analysed):** an incomplete pin, a failing read and an unsynced shard.

## Since the prototype

The four failed seeds (23288 for the file set; 26996, 34304 and 36679 for the recovery) have not been run again, and the prototype (commit bed20e5, outside main) is unchanged.
A fault with the same symptom as the first, [a pin that served half of a file set](bugs-gossip.md#a-pin-served-half-of-a-file-set), was fixed without
collection. Whether it has a part in seed 23288 was not checked.
