# Independent review

A model that wrote none of the product reviewed it once it was feature-complete. The simulator and the testbed had both
passed. The review therefore went where neither reaches: the mount, the code above the protocol, and other fleets.

## Changes to fault tests

| Change | Was the test wrong? | Is the replacement as strict? |
| --- | --- | --- |
| Replication: any peer that had sent the write may be its writer | Yes. A duplicate returns the first result, whose writer is another peer. | Equal for a write that is sent once, and retries are now checked. With several senders the API does not say which one wrote. |
| The load ignores the events of directories | Yes. No write names a parent directory. | Equal for files. No rule checks the events of directories. |
| Revocation: every attempt that can have applied the write | Yes. It blamed an interrupted attempt. | Stricter after a refusal. It cannot judge a write with open attempts on both a removed and a remaining peer. |
| JustifiedRefusal without an audit | Yes. An unseen version can exist. | Equal in fault runs; weaker only in benchmarks. |
| The setup of `removal_finishes_after_the_admin_peer_dies` | Unknown: the first setup was never committed. | Sound by itself: it asserts `removal_pending` before the kill, and that the call failed. A second peer of the admin stays up, so it does not show that no admin is needed. |
| Simulator: wait 15 s before the final crashes, and only in 10% of schedules | **No.** A server with an old disk reports `ready`, can be sent into a second catch-up for about 8 s, and with 2 crashes its shards then stall. | Weaker, so it was reverted. The simulator then exempted exactly that stall, until it was fixed. |
| Simulator: after a retry, either peer may be the writer | Yes, as in the first row. | Equal without a retry. |
| Simulator: an intent counted twice; the base of a move onto itself | Yes, by their descriptions. | Equal. |
| Simulator: an event may skip a denied version or any part of a transaction; its confirmation may precede the stream | Yes for denied versions. Not shown for transactions. | **Weaker**: a lost event of a move or file set would pass. |
| Simulator: removed peers stop before the readiness check | Yes: the real transport disconnects them. The bug that it exposed was fixed too. | Equal for the remaining peers. |
| Simulator: the stall's exemption is deleted; the bases of moves and file sets; the event rule is replaced (7a6f47f, 0aa4b51) | The stall and the lost events were real, and are fixed. | Stricter than both the first and the loosened rules. |
| Simulator: each save after healing extends the clients' 120 s (8a0484f) | Not shown. The product had been changed to let a queued commit wait while its queue moves. | Weaker, so it was reverted, and the product bounds the wait (177dc41). |
| Simulator: the final crashes wait until proposed replacements are decided (177dc41) | **No.** A replacement that names old boot IDs and takes effect after 2 crashes stalls saves. That limit remains; it loses nothing. | **Weaker** than 7a6f47f. Stricter than before that commit, when no schedule with a replacement had final crashes. |
| Swarm: the bound on each peer's LAN traffic is restored (e5a1b31) | No, so the system was fixed. | Identical to the first bound. |
| Gossip: `record_leaves_a_slow_site_once` allows 2 announcements for each peer (0e49005) | No; votes now reach the sites by a second route. | Equal for the slow site's uplink, **weaker** for the total, which was about 1 for each server. |
| Repair: a test's setup reads the head from any peer (0e49005) | Yes. The crashed writer can lose its unsynced head. | Equal. |
| Simulator: random replacements name no server that never started (2c51a02) | Yes. The planner adds only live servers, and no command names acceptors. | Equal for every roster that the product can make. Servers that are down are still drawn. |
| Simulator: a lost message is dropped outside the world's lock (9dd63f7) | Yes: the harness deadlocked. | Equal. No check or random draw changed, and it has a regression test. |
| Store: the test of a failed checkpoint waits for each commit (96e54f1) | Yes. Since the redo log, a sync no longer causes the commit that the test needs. | Equal: the same data, limit and assertion. |
| Gossip: `record_leaves_a_slow_site_once` compares every route (86cf4a4) | It had been weakened, as above. | Stricter than every earlier form. It admits the second route's 18 messages, of which 1 crosses the WAN. |
| Simulator: no wait before the final crashes; a rule for boot IDs; one exemption (0fde2bf) | No, so the system was fixed. | Stricter than 177dc41. **One stall stays exempt**: a replacement whose proposer could not reach an acceptor, decided after the crashes. It is counted, and saves must resume when the crashed servers return. |

The verdicts come from the diffs and their unit tests, and from journal/simulation.md for changes that predate the
simulator's first commit. No failing run was repeated.

## Promises and their checks

P1 to P5 had checker rules for HTTP. The mount, collection, pins, directory moves and WebDAV had no random faults, and
now have ([below](#the-mounts-fault-test), and [additional workloads](fault-testing.md#additional-workloads)).
docs/testing.md lists the promises that still have only scripted tests. `tests/membership/secrecy.rs` does not see the
wire.

## The mount's fault test

`tests/audit` mounts the drive on every peer of the testbed's fault test, so that each fault also hits a mount's own
peer. Each edit adds one line with its ID, and a rewrite refills the older lines. So one comparison with the history
finds a lost update, a duplicate and a mixture of versions.

The programs are processes, not threads of the test. The mount remembers bases by process, and a restart of a peer forks
the test, which would flush every open file.

The test needed one correction. It first read the unsaved edits from their files, and so missed an edit whose bytes
are fetched at the export, as docs/mount.md allows. It now runs `meshdrive unsaved export` after two servers are
destroyed. So some of the 11 missing edits that the first two runs reported may have been false alarms.

Results at 3b12324, with a development build and an emulated network on one loaded machine. Each row is
`cargo run --example mount-faults -- run` with these options.

| Options | Mounts | Operations | Saved edits | Violations |
| --- | --- | --- | --- | --- |
| `--profile fibre --rate 10 --duration 30s --max-fault-duration 5s` | 12 | 4,828 | 450 | 0 |
| `--profile fibre --seed 2 --rate 5 --duration 120s` | 12 | 16,866 | 1,654 | 0 |
| `--profile field --sites 10 --servers 10 --laptops 10 --seed 2 --rate 3 --duration 150s --max-fault-duration 15s` | 20 | 30,742 | 2,294 | 0 |

The test does not kill or pause the mount processes, its files are smaller than the mount's block of 1 MiB, and it
neither deletes shared files nor moves directories.

## Findings

| Found by | Fault | Outcome |
| --- | --- | --- |
| Mount test | `rename` failed with `EIO` in the kernel's lookup, so the temporary file was not kept. | Fixed |
| Mount test | An `open` right after a failed `close` read the refused draft. After the first fix a second `open` still did: a failed lookup had left the thread marked as repeating its `open`. | Fixed |
| Other fleets | After a removal, an append to a large file never succeeded. Its re-encryption counted as waiting for a turn, and was dropped and restarted for ever. The first append to a new file behind a busy uplink failed alike. | Fixed |
| Other fleets | A retry after a move of the directory applied the write a second time. | Fixed |
| Other fleets | The retry of a deletion names other `replicas` than the first reply. | Fixed |
| Reading | A transient read error during a sweep released a live version's replicas. | Fixed |
| Reading | Repair ignored, for an hour, a file whose writer had left its intent unsettled. | Fixed |
| Reading | Servers with the reader role could not recover an orphaned file. | Fixed |
| Reading | A forwarded append was plaintext to a relay, which could be a removed server. | Fixed |
| Reading | A pin cancelled its download at each new version, so a busy file never became complete. | Fixed |
| Reading | A descriptor whose lease had ended hid a colleague's saves from the whole mount. | Fixed |
| Reading | `meshdrive unsaved` needed a running peer; `get` recorded a base without syncing the copy. | Fixed |
| Reading | A 404 between a colleague's two renames erased a WebDAV client's base. | Fixed |
| Caveats | A WebDAV file system client that repeated a refused save after 5 s replaced the colleague's version. | The file must be read after the refusal. An indexer's read counts, so the colleague's version is then kept as a conflict copy. |
| Caveats | An unescaped `#` ends a request's path, so `DELETE /dav/a/#x` deletes `a`. | Fixed |

The other fleets, driven by a plain HTTP client, were: 12 servers of 12 members at one site with chunks of 4 KiB and a
file of 128 MiB; 5 servers; 6 servers at one site and 1 at another; 9 servers with one member for each site; and a
laptop limited to 2 MB/s. Members with live, dead and paused servers were removed.

No mismatch with a library was found. SQLite's source syncs the log before a checkpoint and the database after it also
with `synchronous = NORMAL`, so the store's own sync of the log suffices. fuser never drops a request's future on an
interrupt, on which the mount's drafts depend. quinn sends at most 10 packets at once, as the MTU bound assumes. Of
`crates/net`, only the endpoint, TLS and inbound code were read.

## Probes of promises without a checker rule

These ran once at 9dd63f7, through curl, the command line and the mount, on 6 servers and 2 laptops.

| Probe | Result |
| --- | --- |
| A fleet file with a byte-order mark, CRLF and `500MB/s`; about 20 invalid headers, parameters and paths | Accepted; refused with their causes |
| `put` of a stale copy: plain, in another letter case, with `--atomic`, after `get --version` | Refused. `get` kept the local edit. |
| `lock` while its peer is paused, also with a surviving grandchild | Exit code 3, and the late write was refused |
| Saves with each of 3 pairs of servers killed | 8 saves in under 0.3 s |
| The mount killed after `fsync` of a patch across blocks of a 20 MB file | The synced bytes were saved, and no others |
| The mount paused for 20 s while a colleague saves | `close` gave `ESTALE`, and the edit was kept encrypted |
| A WebDAV client's stale save and delete after SIGKILL of its peer | Refused |
| SIGKILL of all peers; one server's redo log overwritten and another's deleted | All 30 appends were kept |

None lost a saved version. These behaviours may still surprise a user:

- A reused `Idempotency-Key` returns the first result also for a different body or method on the same path. The second
  body is not saved.
- An unknown query parameter is ignored, so a misspelt `consistency` gives a `local` read.
- `put` of an old copy recreates a file that a colleague has changed and then deleted. The history keeps every version.
- After a power loss a server logs a warning for each lost cache entry: up to 32,000 in these runs.

Since then, unknown query parameters are refused, lost cache entries cause no warning, and docs/api.md says that bodies are not compared.
The `put` case needs the same OS user to have run `rm`; a colleague's deletion is refused (`tests/cli/saving.rs`).

## The reviewer's own changes to fault tests

A model that wrote none of these changes checked them.

| Change | Was the test wrong? | Is the replacement as strict? |
| --- | --- | --- |
| OfflineReads exempts a file after its peer's own append or patch (2b67e57, ea4d0b1) | In part. P4 forbids the older version, and a retry can acknowledge a version that another peer saved. But a peer could fetch the base of its own append before it commits. | **Weaker.** Seed 38 at 7cba5ca had 5 such failed reads in 15 s, on one laptop. They violate the first rule, and not the new one. The exemption was [undone](#second-review). |
| The final audit restarts its timeout before its appends (ea4d0b1) | Yes. A hung read made it skip them. | Stricter. |
| The mount test counts a successful `close` after `EIO` as a save (5aa96f0) | Yes. The edit was saved, so nothing was left to export. | Equal: the edit must now be in the history. |

## Second review

It compared README.md and the user and operator pages of docs/ with the tables of docs/testing.md.

| Gap | What closed it | Evidence that it detects a fault |
| --- | --- | --- |
| No rule for event streams | EventOrder and EventCompleteness, written from docs/gossip.md. Subscribers now stay through the audit's appends. | Planted violations. Deleting 1,000 random events from seed 51's record gave 772 violations and 80 more justified omissions. The others were not examined; a stream's first and last events need not be required. |
| OfflineReads was weakened | The first rule is restored, and the product [fixed](pinned-saves.md). | Seed 54 below |
| No load made pinning laptops write | The workload `pinned-writes` | At full link rates the old product kept the rule (seeds 52 and 53), because a connected read fetches what the pin lacks. With `--rate-scale 0.004 --only isolate-site`, seed 54 gave 5 violations before the fix and none after it. |
| A pinned read that hung until the client left counted as no failure | It is a violation unless a fault stopped that peer. | The same record then had 25. |
| A pinned read was compared only with pinned reads of its file | Also with the peer's own writes, and with the other parts of file sets and moves | Planted violations |
| Replies could disagree on author and file ID | Agreement compares them. | Planted violations |
| Only the simulator saved through 2 crashes of 6 servers | `tests/cluster/availability.rs` kills each of the 15 pairs. | Not shown |
| The scrub had no test | A test in `crates/repair` | Not shown |

A rule that every call succeeds while at most 2 servers have a fault was tried on two records and not built. On `field`, queueing at
the geostationary site fails calls with no fault at all.

These remain weak:

- The API does not say which content was unavailable. So a fault of the subscriber justifies any omitted version that has content and a
  later event. Each run prints that count: at most 128, beside 425,357 events.
- No rule checks why a stream ended, or the events of directories. In seed 51 a laptop's stream ended 3 times with "the subscriber
  fell too far behind", each time during or just after a fault of its site's server.
- In seed 51, whole reads of small files at the geostationary site took 7 to 15 s at the median, and `HEAD` 0.3 s
  ([the likely cause](chain-budgets.md)).
- The mount processes get no random faults.

| Change | Was the test wrong? | Is the replacement as strict? |
| --- | --- | --- |
| Simulator: the last stall's exemption is removed, and its scenario waits 20 s for readiness instead of 10 s (ad40785) | No, so the system was fixed. It now withholds readiness on purpose. | Stricter: the save must succeed. |
| Simulator: a forwarded append has one deadline (ab5689f) | No, so the system was fixed, and the simulator's copy of that path follows it. | Recovery is unchanged. The copy's wait of half a timeout is its own, so only `deadline_tests.rs` tests the product's forwarding. |
| The setup of pins; sites behind the only reachable site (09e440c) | Yes ([corrections](checker-corrections.md)). Another model checked it. | No rule changed. Small `field` fleets have fewer Visibility probes: 77 instead of 106 in seed 53, which is below the rule's minimum of 100. |
| The audit retries through one member (372f7dc) | Yes. Another model checked it. | Equal |
