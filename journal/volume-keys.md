# Access lists and volume keys

## Problem

Every member had the drive key, so a member that was set up for one project could read the salaries. [The design page](../docs/design/access.md) has today's rules.

## What a prototype showed

It withheld the manifest keys from 6 servers, with 8 laptops 60 ms apart, on a busy machine.

| Test | Before | Prototype |
| --- | --- | --- |
| 300 appends to one file, 30 a second | 300 saved | 47 and 29 saved |
| 6 uploads whose directory a file replaces | 6 reachable | Saved, and none reachable; all 6 with recovery by laptops |
| Objects reused across a rotation: rename and append of 20 MiB | 21 MB sent each | 24 and 34 KB, but an old key opened a later chunk |

So objects are reused only while the key stays, and laptops do the servers' work.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| How a revocation fences old writers | A counter for each volume; a rotation of the drive key; the drive's counter without a new drive key | The last. The cutover and the roster lease stay as they are. A rotation costs 200 KB at 2,400 peers, and every file's next edit a whole upload. |
| Whom a grant is for | Users with their own keys, as in Tresorit and Cryptomator Hub; peers | Peers. User keys save bytes, but need a rotation of their own. |
| Who draws a key | Always the admin; any online writer, as in Keybase | Both. An expiry has no admin present. An admin's revocation has the draw in its record, so no outage leaves a home without a key. |
| When a key is retired | When a holder of a grant loses access; when a recipient does | The recipient. The first plan had a hole: a grant that was sent and never decided still gives the key to whoever sees the proposal. |
| The root entry | Under the volume's key; under the drive key | The drive key. Its only content, the name, is in the roster anyway, so a guest builds the manifest from that. No key depends on an entry's kind. |
| Acceptors refuse entries while a key is missing | Yes; no | No. An honest writer has no key to seal with, and a modified one can already write a damaged manifest. The check would have refused honest records that name the roster before the draw. |
| A chain of keys | Each seals the last valid one; each seals all that no other opens | The second. Peers need not agree on which earlier key was valid, and any honest draw repairs a broken chain. |
| The batcher of a hot file | Only acceptors with the key; also the file's last writer | The second. With the first, a usual closed volume has no batcher, and admits about 8 saves a second. |
| Queries | The clients' walk; trusted servers' catalogs; the asking peer's own catalog | The last. A walk has no `du` and no cursor, and one closed volume would have made every search of the root a walk. It reuses the servers' scans unchanged. |
| A guest's terms | New fields of the ticket; a member row before the ticket | The row. Tickets are signed and stored in released formats, and an admin can grant a guest before it joins. |
| Abridging old grants, as for rotations | Yes; no | No. By calculation, a removal of a member of 8 volumes adds 73 KB, or 3.8 MB a year if there is one each week. |

## Leaks that reading the code found

- An undone save went to the drive's `lost+found` if its directory was gone, and into an ordinary directory if the restore had undone its volume.
- The notes of a keyed `restore -r /` have paths and unkeyed hashes of paths, and were under the drive key. They now also need the keys of the caller's closed volumes.
- A copy by reference shared objects across volumes, and a server that encrypts a file again learns the keys of both trees.
- The path hashes that match uploads with pins let a server test guessed names.
- A restore that undid a guest's row would have left its ticket valid for an ordinary member. Such a ticket now has key version 0. The first simulated join then failed, because the server did not have the ticket's record yet; it now reads the roster.

## Bugs that the independent check found

| Symptom | Cause | Rule |
| --- | --- | --- |
| An append got 403 during its member's revocation, and was applied | The peer's own access check also ran after the proposal, when it opened the decided version or a later head | A refusal proves nothing if the peer lost a closed volume during the call. One wrapper of all writes makes it `outcome_unknown`. Exempting only the decided version would have missed moves and file sets. |
| A revoked laptop reported an undone save, without any restore | It could not open the successor of a cached version, and "unknown" counted as "not superseded" | A peer keeps no version of a log that it may not read. |
| A pin stayed `complete` after a revocation | Its follower only retried | The status checks the access. |

The first simulated schedules had missed both: their writers paused for seconds between saves, and nothing compared refusals with the history.

## Figures

The roster alone, with 2,400 peers, 22 groups and 200 volumes of about 110 recipients. One run of a debug build on a busy machine, without a network:

| Change | Record | Built in | Verified and applied in |
| --- | --- | --- | --- |
| A grant to one member | 95 bytes | 5 ms | 10 ms |
| A new key of one volume | 9 KB | 15 ms | 8 ms |
| A member leaves a group of 10 volumes | 92 KB | 108 ms | 10 ms |

Its 2,796 records are replayed in 0.1 s. No fleet of that size has run.

In the simulator, with 6 servers and 7 laptops at two sites 60 ms apart (`testing/sim/src/scenarios/access.rs`): save-to-read takes as many half round trips in a closed volume as in an open one,
a revocation returns within 12 s, and all 300 appends of the prototype's test are saved, each within 2 s.
