# Which copies count

## The problem

Five ordinary procedures lost saved files while `status` was clean. Each had been reproduced on the real binary.

| Procedure | The evidence that was trusted |
| --- | --- |
| Servers are drained during slow saves | The draining server's last pass, up to an hour old, which skipped holds that no version named yet |
| Two servers share a host | A count of peers |
| Two disks are wiped, and the admin asks a laptop | The laptop's nearest server, which had not yet heard of a deficit |
| A corrupt or half-copied chunk is fetched into the cache | `contains`, which is true of evictable entries |
| A file is renamed back while a holder is paused | That holder's local head, and the others' holder lists, which only merged |

## How a statement stays valid

| Option | Cost at 400,000 holds a server (computed, not measured) | Verdict |
| --- | --- | --- |
| Ask every holder about every tree in every pass | 70 bytes a tree and holder: 56 MB a pass, and each restart anywhere causes three passes on each server | Rejected: too much for a 3 Mbit/s uplink |
| Compare a digest for each pair of servers | A few bytes, but both must agree on the list, and holder lists differ by design | Not built |
| A statement lasts for one boot ID and one version, and its holder reports its own losses. A rotating audit asks again. | Nothing until a holder restarts; 1.1 MB an hour for the audit | Chosen |

A holder that loses an object cannot tell the servers that count it, because it does not know them all. So it does their
work: it asks all holders again and has copies made. Two damaged holders would otherwise count each other. That is enough only
because `status` asks every server.

A confirmation names the version. A holder that has not seen that version draws its hold's nonce again, which forces a search of
the history before any release. So it need not believe the asker, and reads no log to answer.

## Status

[The first design](repair-and-collection.md) rejected asking all servers in each call, for its latency. That was wrong: a wiped
server is back within a second, before any cached summary changes. Calls now share one survey, which must begin after they do. The
command line read the drive's ID from `status` in each `put`, and had to stop doing so.

## Drains

Refusing receipts from the start of a drain is neither enough, since earlier receipts stay usable, nor possible once acceptors hold
content by voting. Copying the trees of saves in flight does not help either: the record would still name only the old holders, and the
new ones would be spares that nobody counts on. So a server takes holds until its last handover, and then closes every open fence with
no-ops. The cost is up to two commits for each file of which it holds a superseded version.

The writer had planned once for a whole upload. With all of its servers refusing, it now plans again at each roster version.

## Files with many versions

Every version of an appended file has its own hold. Four loops were quadratic in their number:

| Loop | Now |
| --- | --- |
| A confirmation walked each version's whole tree | Retained subtrees are cached until the next sweep or loss |
| A copy skipped only what it shared with the previous copy, and holds come in random order | It skips cached subtrees too |
| Marking did the same | Each page is read once a sweep |
| Each page of 512 holds searched the history | The pages of a pass share one read |

Six servers were restarted after 20,000 appends to one file, and a laptop then saved 180 other files in 90 s. These are single runs on
loopback, on a 32-core machine with a load average above 50. The new code is an optimized debug build.

| Build | Failed saves | Median save | CPU time of the busiest server |
| --- | --- | --- | --- |
| Release 0.1.0 | 101 | 10 s | 109 s, not finished |
| New | 0 | 15 ms | 10.6 s |

With 8 servers, `status` was clean 29 s after such a restart, and 27, 35 and 52 s after a holder of all versions was wiped. A removal
of that holder timed out, because a pass reported only at its end. A retired server now also reports the holds that it has left.

### From linear to what changed

That left each pass, and the three that follow every restart, linear in the versions.

| Option | Verdict |
| --- | --- |
| One hold for a range of versions | Not built: it changes what receipts, copies and releases mean |
| Skip files whose head has not changed | A growing file always has |
| A digest of the holds for each pair of servers | Both must scan their holds to compute it after a restart |
| Move settled holds to a second table, and keep one row for each set of holders | Chosen. A save pays one more missed lookup. |

A restart voided all statements because a restored backup looks like a restart. But the asker can tell them apart, if it remembers
a number that the holder synced after its statements. A number for each boot is needed: one counter would catch up again after a restore.
Lost objects need no such proof, since their holder repairs them. It only has to remember the loss across a restart, so the store counts
losses in the batch that drops the object. Pins use the same count, and skip their walk at a start if it is unchanged.

All 6 servers of a simulated drive were restarted. The bytes are those of repair's messages and of history reads in the next 40 s, and
the holds are those that one pass visits on the busiest server. `restart_costs_the_same_with_ten_times_the_versions` is this run.

| Versions | Bytes without the archive | With it | Holds without | With |
| --- | --- | --- | --- | --- |
| 200 | 95,972 | 3,654 | 129 | 1 |
| 2,000 | 960,492 | 3,604 | 1,218 | 1 |

On the real binary, 6 servers and a laptop that pins the file were killed and restarted three times. The table has the CPU seconds of the
busiest server and of the laptop in the 25 s after each restart (45 s after the first). These are single runs of optimized debug builds on loopback,
at a load average above 100. The two builds also differ in other changes, among them compression.

| Appends | Build | First restart, with no pass since the appends | Second | Third |
| --- | --- | --- | --- | --- |
| 3,000 | Without the archive | 1.6; 1.3 | 1.8; 0.9 | 1.8; 0.8 |
| 30,000 | Without | 13.4; 11.5 | 10.3; 6.3 | 11.2; 8.1 |
| 3,000 | With | 1.6; 0.2 | 0.7; 0.1 | 0.7; 0.1 |
| 30,000 | With | 9.6; 0.2 | 0.7; 0.1 | 0.7; 0.2 |

The first pass still paid once for each version since the last hourly one: 2.3 CPU seconds after 5,000 appends, and 23 after 50,000. Now a server
reviews a file after every 1,024 versions, and that restart took 0.8 s after 10,000 and 1.1 s after 100,000. Those reviews always meet a save in flight, which no version
names yet, so each would have read the whole history. A watermark of searched versions was rejected by reasoning: a hold can be created after its version
is decided. A summary of each block of 512 versions is a function of decided history, and needs no such argument.

[Repair](../docs/design/repair.md#files-with-many-versions) has the run with 1,000,000 appends. One of them timed out, at a load average above 100; its cause was not examined. Under 192
concurrent appends a server's anonymous memory reached 688 MiB.

| Further runs | Smaller | Larger |
| --- | --- | --- |
| Collection at about 100 appends a second: CPU time of an append on each of 4 servers | 2.1 to 2.6 ms with a retention of 15 s | 2.6 to 3.2 ms with 150 s |
| A lost disk: CPU time of the busiest server for each version | 1.2 ms at 100,000 versions on 6 servers | 3.6 ms at 1,000,000 on 4 |

In the last run the three other servers already had nearly every version, so almost nothing was copied. A group with one lost holder left the archive even
if 3 others remained. It now stays, with a holder that no longer counts.

That does not help a version whose record names only 3 holders. With 60,000 appends on 4 servers, a wipe cost them 17 to 89 CPU seconds, and the one that spent most copied 57 MiB. On another, three fifths
of the time were SQLite's reads and writes in the random order of the roots, and a quarter in all was scans. The scan of a group began at its start for each page and so read the deleted rows again; it now continues from a
cursor. That gained nothing measurable: 17 to 130 s without it and 16 to 107 s with it, in one more run of each. The rest is work for each version that has lost a copy. One hold for a range of versions would avoid it, but changes what a receipt and a confirmation state, and was not built.

**Failures.** The first build archived nothing on one server: 58 of its holds had closed fences and 60 had open ones, and each
kind was below the threshold of 64. And a file that stops growing never closes its last fences, so a pass now fills those slots.

A sweep is still a full mark. Renames and copies share objects between files, so a difference within one file does not show that an object is
unused, and reference counts would cost a write for each object of each save. The pause after a sweep grows with the archive instead, which keeps
the average cost of a released hold constant. A pin's sweep likewise takes at most 1% of the time.

## Faults that a check of the status found

A fault run stayed `under_replicated` with 3 copies of everything on the disks. The simulator checked the disks after healing, but never the status.
That check was added, and it and the shorter pauses below exposed these:

| Fault | Schedules | Fix |
| --- | --- | --- |
| A record with a delta names the base's holders. One that had only the delta expected its own confirmation, never gave it, and so neither copied nor counted. | 1 of 1,500 | A holder checks its own entry whenever that is not confirmed. |
| A laptop that heard of a new server before its roster had it regarded it as down, until the next change of any server. | 12 of 38,000 | Its view follows the roster. |
| A sweep began while a tree of one chunk was downloading. The hold marked nothing, the chunk arrived and was released, and the cache of synced trees gave receipts for it and its successors. | 2 seeds | A sweep spares the objects of the acquisitions that are running when it begins. |

The first regression test passed without its fix, twice: the other holders chose that same server for their copy. The pause after a pass was 4 times its
duration, so one timeout of 60 s kept an outdated report for 4 more minutes. It is now at most 2 s for each page of holds, and a call ends when its server restarts.

With 3 servers at each of two sites, `status` was clean, yet two crashes left a server no other at its site, and its own saves no second site. Reporting
that layout as `low_redundancy` was the alternative. The writer now holds that copy, which counts toward the sites but not the hosts.

## Evidence and gaps

Ten rules were disabled in one build, and eight simulated tests failed, each for its rule. The test of renames after repair passed
without its fix: with 8 servers left, a new holder nearly always had a spare copy. It now uses 24 files and 12 servers.

- A pass and a restart's confirmations are linear in a server's files.
- If gossip skips the record of a save that commits over 15 s after its holder failed, at all its other holders, only the next regular
  pass counts that version. It is then already superseded.
- Acceptors count a record's receipts by peer, not by host. That gives no wrong result: success and repair both count hosts. A record that names
  voters can be visible on 2 hosts only if those have a quorum of its acceptors, and `status` reports that as `low_redundancy`.

## Published figures

These were in `docs/design/repair.md` until 5aff9559, and were not measured again.

One file got appends of 100 bytes from a laptop, and another laptop pinned it. This was one run of an optimized debug build, with 4 servers on loopback,
on a shared 32-core machine at a load average of 25 to 170. CPU times are those of the busiest server unless stated.

| Appends so far | 100,000 | 1,000,000 |
| --- | --- | --- |
| CPU time of an append, one at a time | 12.1 ms | 11.6 ms |
| The same with 192 in flight | 2.3 ms | 3.0 ms |
| CPU time of the pin's update | 4.6 ms | 4.4 ms |
| CPU time of a restart of all peers, until idle | 2.0 s | 1.7 s |
| Packs and database of that server | 363 and 225 MB | 4,366 and 2,469 MB |
| Local read, against the same bytes saved whole | 1.9 times as long | 1.7 to 2.0 times |

A lost disk costs each server 0.3 to 3.6 ms of CPU time for each version that it leaves with fewer than 3 known holders, since every version has a root of its own
to copy. For the 1,000,000 versions, that was up to 3,600 CPU seconds, and `status` was clean after 9 to 19 minutes.
