# Simulating content

## Problem

The simulator ran substitutes for saving and for the swarm. Content had no bytes, so no schedule could lose a chunk, and
the most speculative part of a save, the forwarding of appends, pins, repair and collection ran only in scripted tests.
Fast commits make a vote a receipt, which a substitute cannot check at all.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| Wiring | Repeat it in the simulator; share it | `node::Services` is shared. The gate's `Availability` is the only seam. |
| Pack files | Temporary directories; a trait | `PackDirectory`. Real files cannot lose an unsynced write. |
| Keys | A seeded global generator; the environment | `ObjectSink::generate_key`. Object IDs choose stripes and order holds, so random keys would change a schedule. |
| What the checker trusts | A peer's answers; its disk | The synced rows and pack bytes. |
| Lost disks | The acceptors' bound alone; a bound for content too | Both. With the first alone, the last copy may be wiped, which no protocol survives. The profiles for lost disks mostly save empty files, so the second bound rarely holds them back. |
| Large files | Random bytes; compressible ones | Compressible: a delta depends on the logical size, and the objects stay small. |

A schedule now sends about 6,800 messages instead of about 3,000. That includes the roster lease's rounds and the 9 s of
each removal; the shares were not measured separately. Of 6,000 schedules, 4,667 had a fast decision, and they had
28,767 in all, 1,330 versions with a delta and 19,349 verified reads.

## Bugs found

| Bug | Fix |
| --- | --- |
| A forwarded append ended up to 600 ms after its timeout. | The pause before a retry ends at the deadline. |
| A request for a receipt that was lost while its server answered pings blocked the save for 120 s, and a batcher's file with it. | The request is repeated. |
| A retry through another peer counted the author as a replica, and reported 2. | The author's receipt does not count. |
| Two tables had one number, so a long save on a peer with a pin stopped it as corrupt. | A test compares all numbers. |
| A pin was complete without the files of a directory that had reappeared. | It lists such a directory. |
| A pin was complete with an old version, if the newest was unavailable during its listing. | It reads such files again, and is incomplete until then. |

## Mutations that schedules missed

Eight patches of fast-commit rules survived 600 schedules, because a single wrong vote decides nothing. The checker now tests the
conditions of each vote and proposal, which detects five of them within 500 schedules. Three have scripted scenarios.

Four patches of the cutover also survived 600. A removal now returns 9 s after its cutover, and the checks began only then,
in a schedule that was long quiet. They now begin when the cutover ends.

Three older patches got scenarios too: two of directory moves, which survived 600 schedules, and
`skip-event-of-blocked-part`, which survived 9,032.

To test a hundred patches on one build, a scratch copy of the tree had both versions of each patched function, selected by
an environment variable.

## Changes to the checks after a failing run

| Report | Finding | Change |
| --- | --- | --- |
| A call does not finish in 120 s | The lost request above. | The limit was raised to 240 s, and is 120 s again now that such a request is repeated. |
| A hold is not released in 120 s | Probably a pass that waited for a lost request, and then paused for 4 times its duration. | The limit of this new check is 900 s. |
| No save after the final crashes | The remaining servers besides the writer were at one site. | The crashes leave 2 sites. |
| A `prefer_pinned` read goes backward | Documented: only a read or save of newer content hides a pinned version. | Modelled so. |
| An acceptor is ready with a fast vote that is not recovered | In a cold start it kept its own vote, and only one source had another. It still counts as one of the 4 voters. | A recovered vote is required only after a handover. |
| A voter lacks its delta | An empty append has its predecessor's tree, which had enough holders. | Such a vote needs no delta. |

## Pins that were complete without a file

5 of 100,000 schedules had a `complete` pin that lacked a file. A listing shows a log's last available version, and omits a tombstone.
If the file had been created again and that version was blocked before the pin subscribed, no event followed. The pin now lists
tombstones too, and rechecks every log whose head is newer than what it read
(`pin_gets_a_recreated_file_that_was_unavailable_during_its_listing`).
