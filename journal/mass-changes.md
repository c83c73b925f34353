# Mass changes, and undoing one member's work

## Problem

In a trial, 1,500 renames and 974 overwrites reached the drive before `sync` paused. The admin saw nothing, `restore --at` also undid a
colleague's save, and the laptop then tried to save 526 encrypted conflict copies.

## The restore decides for each log

| Option | Result |
| --- | --- |
| Compare with the tree at a time, and skip the entries of others | Not built. It loses a colleague's save that the member then overwrote, and a renamed directory would return as a copy without colleagues' new files. |
| Replay the catalog's changes backward | Not built. It needs a record of its progress, and the catalog omits the source of a move. |
| Give each log the version before the member's last run | Chosen. It keeps no state: an entry that equals that version is done, whoever saved it. |

It lists the tree once with deleted entries, and reads the history of each log that changed in the period. Rules then withdraw undos until the targets
form a tree. The steps, file sets and idempotency keys are those of [tree restores](tree-restores.md). Directories are moved back, which that entry
rejected for its cycles: here each occupant of a needed path is first renamed aside, and then the moves run from the root downward.

`tests/cli/member_restore_schedules.rs` generates changes, colleagues' saves and interruptions. Its first 48 seeds passed, and 400 found three faults:

- A directory that was created again took the ID that the name's tombstone retained, which was another directory's. It is now created aside and moved.
- Entries of a replaced directory were reported as kept, because two rules ran in the wrong order.
- A laptop's listing with `deleted` or `at` omitted the source of a move whose destination it had read first, since the view had only a tombstone minimum for it.
  That is older than this work. Fetching those heads was not enough: a head with a committed intent left the minimum in place, and listings timed out.

## Servers count in the clear

| Option | Result |
| --- | --- |
| Acceptors count or refuse | Not built. Each sees 5 of N shards, and it would be on the path of a save. |
| The catalog counts | Not built. It needs keys. |
| Every server counts the heads that it stores | Chosen. The observer queues a head, and a task counts twice a second. An admin's peer asks the 3 usage collectors. |

- An import by `rsync` renames each file, and one by WebDAV writes it twice. Exempting all of a peer's recent files would hide an attack that follows an import, so only its last 64 are exempt.
- No change of a version by a reported peer counted, or each restore would be reported. That [hid attacks](bugs/mass-change-hidden-by-report.md).
- Pulled heads were first ignored, because a server that catches up sees days of work at once. At a load average of 100 one server then counted 235 of 240 renames. They now count during a rapid series.
- The suggested time is from the manifests of the first 16 changes, less half the pause before them. With a limit of 10 s on that margin, the command deleted an import that the same member had just made on another laptop. The limit is now 2 s.
- Reports are a field of the status and not in the API's `problems`, since an intended cleanup says nothing about the drive's health.

## The laptop's pause outlasts the restore

A restore turns the overwrites that `sync` holds into stale edits. They no longer counted, so the pause ended and each became a conflict copy. Stale edits now keep a pause and wait in it.
Counting them toward a new pause was rejected, because an interrupted pull leaves many. Instead 100 of them pause as soon as one has become a copy.

Two versions failed the process test. The wrong guess was that copies were observed late. In fact a restored file looks like the destination of a move until its history is read, and the planner counted no moved key.

## Measurement

`benchmarks/ransomware.sh`: 3,000 files of 10 KB, 6 servers and 2 laptops on one 32-core machine, an emulated 60 ms between sites. One model-run of a development build, at a load average of about 50.

| Step | Result |
| --- | --- |
| Changes that reached the drive | 1,500 renames, 990 overwrites |
| First local change to the admin's report | 2.1 s |
| Restore, 3,610 writes | 8.0 s |
| Its repetition | 4.5 s |
| Differences 30 s later, with the laptop running | 0 |

The cost for a save's latency was not measured.
