# A shapefile's parts in one round trip

## Problem

Parts that were saved by separate `PUT`s, 20 ms apart, had a median save-to-read of 432 ms at 60 ms between sites, and set the office load's p99 ([the table](where-the-time-goes.md)).
Each part took three round trips while it held its peer's lock of the `.shp`: receipts for the repeated content, the intent, and the primary. A part without a `.shp` took two: a quorum probe, and its commit.

These promises had to stay. Each change of a part adds its own version of the `.shp`, in the same transaction. That version names one state. The etag before it stays valid. Another member's lease refuses the change.

## Changes

| Change | Its own gain |
| --- | --- |
| The repetition is an empty delta, whose receipts are collected beside the commit | 1 round trip for each part, at any size of the `.shp` |
| The primary leaves with its intents, and names them as *prerequisites* | 1 round trip for each part, and for each set of up to 13 files in one directory. Saves of a shapefile by the mount, `sync` and `put -r` are such sets. |
| A *guard* replaces the probe of a missing `.shp` | 1 round trip for a lone part. It also [closes a gap in the lease](bugs/k127-part-saved-despite-lease.md). |
| Parts that wait for the same `.shp` form a *batch* | The n-th waiting part takes 1 round trip instead of n. |
| A reader waits up to 10 ms for the other heads of a transaction | The records reach a site in any order. A reader that got the primary first asked a quorum, which cost some parts 61 ms. |

Save-to-read in ms, simulated: 5 servers at 3 sites 60 ms apart, a laptop that saves small parts 20 ms apart, and a server at another site that reads. The simulator has no time for disks or processors here, so a plain file takes 61.

| Upload | The first three changes | All |
| --- | --- | --- |
| New `.shp`, `.shx`, `.dbf`, `.prj` | 61, 102, 144, 246 | 61, 103, 83, 63 |
| The same as overwrites | 61, 102, 144, 185 | 61, 103, 83, 63 |
| One `.dbf`, with or without a `.shp` | 62, 61 | 62, 62 |
| New `.dbf`, `.prj`, `.shp`, `.shx` | 61, 163, 82, 185 | 61, 164, 82, 124 |
| The same as overwrites | 121, 163, 82, 245 | 63, 164, 82, 124 |
| `.shp`, `.shx`, `.dbf`, `.prj` in a new directory | 61, 325, 182, 224 | 61, 204, 124, 164 |

One run on real processes checked correctness: the office load at 20 saves a second, on 12 peers at 3 emulated sites, with a release build of 9865c5f1. No save failed, and the checker found no violation.
The host was overloaded, so its times are only a hint: the 52 parts had a median of 137 ms, and overwrites of other files 94 ms. **So the goal of 100 ms is not shown.**
A commit took 81 ms there instead of 61. A part that waits pays that difference twice, for the `.shp` and for its batch.

## Why prerequisites are safe

The invariant of transactions is unchanged: *a primary is decided only if its intents are*. So readers, collection and the outcome of an intent need no new rule.

- An acceptor casts a fast vote for the primary only after one for each prerequisite, in the same generation. The 4 votes that decide the primary imply 4 for each of those.
- Two fast votes can force a record that was never decided. So `select_vote`, through which every recovery goes, first decides the slots of the prerequisites. If one holds another record, the primary had no 4 votes, and is ignored.
- A prerequisite may already have a successor. Its voters then had the primary's slot as a head, so one more quorum read shows that the slot is decided.
- A prerequisite is named by its request ID too. The first code matched a guard by its slots and writer. Reading it again showed that a later call's guard could then revive the delayed primary of a refused call.

The simulator checks the invariant at each decision. The mutations `vote-before-prerequisites`, `complete-vote-without-prerequisites`, `ignore-intent-of-batch` and `follow-open-guard` each failed their scenario.

## Why a batch has the `.shp` as its primary

One slot must add several versions of the `.shp`, and only a write can do that. So the parts are intents, and each must answer for its own request ID. Parent intents already do that: the record has a derived ID, and a retry decides its outcome.
The repetitions before the last are plain versions. Each has the `saved_ns` of one part, by which a restore finds its state. After an abort, each part commits alone, so a stale part costs the others about 5 round trips and refuses none of them.

A batch leaves one no-op for each part instead of one in the `.shp`'s log. As after any file set, a later reader without the content first has its holders confirm.

## Options that were not built

| Option | Verdict |
| --- | --- |
| The acceptors check the lease as a condition, and the repetition follows the part | No part would wait. But a crash leaves a part without its version of the `.shp`, and readers see the part first. |
| A batch shares one version of the `.shp` | Simpler. But a restore would take two parts from the middle of an upload for a state that their writer had. |
| An acceptor votes in slot n + 1 after its own vote in slot n | Every part would take 61 ms. But n + 1 could be certified while no acceptor has n in its history, which hides a request ID from a retry. |
| An acceptor holds the proposal for n + 1 until direct votes certify n | 30 ms for each part by count: 61, 71, 81, 91. But direct votes stop above 200 writes a second, and the proposer needs undecided heads. |
| All records of a transaction are plain writes with one atomic vote | No intents and no no-ops. But each recovery would have to prepare and accept several logs together. |

## What stands in the way

- A part waits for the rest of the round trip in which its `.shp`'s log is busy: 42 ms for the second part above. Only the third option removes that.
- A save of the `.shp` itself joins no batch, and neither do guards. So an upload that has the `.shp` in the middle, or that creates its directory, takes one or two more turns.
- Batches have the parts of one peer, and no deletions, copies or content with receipts, as above 4 MiB.
- A rename still takes 2 round trips, so a save by rename takes 3. Its destination needs receipts before the primary can leave.

## At full size

The office load on 120 servers and 2,280 laptops had 39 uploads with 9865c5f1. **Overwrites are slower than the table above says**, where one laptop replaces its own files. Here another laptop does.
A new `.shp` typically took 72 to 110 ms, and an overwritten one 140 to 170 ms, which its parts wait for. If a part overtook the `.shp`, that took up to 294 ms.

One overwrite took 165, 469, 856 and 905 ms for its four parts. The steps of about 0.4 s fit an aborted batch, after which each part commits alone under the lock of the `.shp`. The run has no trace that would show it.

The simulator shows both, with the same sizes, 5 to 34 ms between the parts, and up to 10 ms of jitter. In 30 uploads of new files, the slowest part took 126 to 175 ms. In 30 overwrites from another laptop it took
152 to 315 ms, and once 463 ms, beside parts of 335 and 397 ms. Neither cause was found, and nothing was changed.

## A failure that the new timing revealed

`listings_of_a_lagging_pin_have_whole_transactions` failed at seed 4, and at 2 of 600 seeds, against 0 of 600 with the old timing. The cause was in the pin: `find_earlier_state` took a returned part that the laptop
had not stored for one that replaces no pinned version. An offline listing then named a file beside versions from before its creation. It now uses the stored earlier state, and both seeds pass.
