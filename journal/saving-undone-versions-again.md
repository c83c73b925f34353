# Undone saves are saved again, by proof of ancestry

**Problem.** After a restore of most servers, a laptop that held an undone save disconnected, and its user had to copy files out, replace `state/` and `put --force`
them. `get` and `sync` guessed whether a local copy was undone: they looked each version up, and trusted a higher number if the lookup failed on a laptop. Model-run tests
showed both guesses wrong. An offline laptop overwrote the last copy of an undone save, and a server's restart during `get -r` left needless copies.

**Rule.** A peer keeps every version that it held of an undone head, and saves it again. It replaces only a version from which the undone one provably descends, and
otherwise makes a conflict copy. A client replaces a local copy only on the same proof, or if the drive has the copy's content again.

## The proof

| Option | Result |
| --- | --- |
| Replace the file if it has had no save in this epoch | Rejected on paper: after a later cold start, it replaces a colleague's save from the epoch in between. |
| The undone record names the hash of the drive's head | Proves only one step. Two saves after the backup would always give a copy. |
| Both records were certified in one epoch | Fails in the usual case. A backup of stopped servers is followed by a cold start, so the restored version is from the epoch before. |
| Each peer remembers its last head of every epoch | A laptop that first read the file after the backup has no proof. Holders then decide differently, and one save becomes both the file and a copy. |
| Replies carry the peer's epoch, and clients store it with each base | Five stores need a new column. Every cold start costs a lookup for each changed file, which an offline laptop cannot make. |
| **Each manifest names its epoch, and its last ancestor in each of 6 earlier epochs. The etag has the epoch.** | Chosen. It is Raft's log matching, as a version vector. Every holder has the same proof, offline too, and no client store changes. |

A version that is saved again merges the vectors of the undone version and of the one that it replaces, and names its original. So a laptop that returns with an older
undone version finds it included, and one with a newer version may replace the repetition.

**What the proof assumes.** A log is linear within an epoch, and a version has the epoch in which it was *proposed*. A backup of running servers can hold an undecided vote
that lost its slot afterwards, and that the next epoch completes. The successors of the winner then take it for their ancestor. They replace a write that was refused or
retried in their own history, and it stays in the file's history. Sealing the epoch of the decision instead is impossible, since the manifest precedes it.

## Once, whoever holds it

The first plan gave the new save a request ID from the etag. That covers one log, but a holder cannot know in which log a conflict copy went. Instead:

- Each save names its base, and "the drive's version is an ancestor" can only turn from true to false. So concurrent holders choose alike, and one succeeds.
- A copy takes the first name that has never had a version, or finds itself there.
- A no-op in the undone version's own log then marks it as done, which outlasts a rename or deletion of the copy. `sync` and `get` ask for that marker too, so they add no copy of their own.

The author saves at once. Other holders wait until they have seen no marker for 2 s, and those that must fetch the content for 6 s. That only saves uploads.

## Units, moves and content

- Files that a transaction links are saved in one file set: all in place, or all as copies with one label. A peer that lacks a part makes copies.
- A deletion is not repeated. A moved file whose source has the same tree is not either. Any other destination of a move is a save, as in a save by rename.
- The content is encrypted again, so it is under the current key and has new receipts. Saving by reference would have revived retention states whose version numbers are reused.
- A holder forgets the retention states of an undone log. Otherwise a tree that an undone version 9 had named would not count as the newest at version 4, and be collected.
- The stored objects get the retention of a pin. Until then the holder releases nothing of that file.

## What testing found

| Finding | Change |
| --- | --- |
| Simulated: a server that was not restored handed back a record whose holders were. The save was not undone, yet only a laptop had its content. | In each new epoch, a peer has the holders confirm what it has cached, and uploads the rest. The first version checked only heads' entries, and missed intents and read versions. |
| Simulated: a laptop that had left before a purge knew nothing of it, and an admin's peer need not be online. | Each pass first asks a server for undone branches. |
| Model-run, with real processes: `sync` and its peer both saved each of 8 files again. The peer had answered "undone" before it had looked up its own head. | The answer waits for the peer's lookups, and then for its save. |
| After `recover`, `sync` began new records and so made copies of its own. | It keeps its records. `get` and `put` still forget theirs, since `history_id` is documented to change. A peer also makes no copy of bytes that the file has again. |
| Wrong guess: 42 of the first 188 schedules "lost" a save. | Every stop of a simulated peer lost its unsynced cache. The schedule now writes a laptop's packs back after each call. A real power loss within seconds of a save does lose that copy. |

The schedules (`meshdrive-sim run --only-resaves`) judge ancestry by content alone. They exempt one case, which remains open as a lost file: a server hands back a newer version whose content no peer has,
while a laptop holds an older one.

## Cost

Nothing before a drive's first cold start. From then on a manifest grows by 13 bytes, and by about 20 for each earlier epoch in which its file was saved, up to 6. An etag grows by 17
characters. `get` and `sync` no longer look up a replaced file's version, unless its epoch differs; their own peer then answers without a message. Saving a file again costs its
upload, about 6 quorum reads and a no-op. Each cold start costs a peer about 70 bytes for each cached file, to have it confirmed. These figures are computed from the encodings, not measured. `log` shows the member whose peer did so.

## A successor without content

With 8 of 9 servers restored, the ninth handed back version 3 without its content or the record of version 2. A laptop's version 2 counted as
kept, since version 3 proves it an ancestor. So nothing saved it, and `sync`, `get` and the pin dropped it once an operator had restored version 1.
The simulator's check had exempted this case; it no longer does.

The first fix made such a version a conflict copy, from a list that the peer built in memory when it learned of the epoch. `last_readable_version_is_lost_after_partial_restore`
passed three times, and then lacked version 2 of 3 in 5 files, at a load of 50 to 125. That run left no log. The code had a race that fits it: the list was built
by a task of its own, and nothing kept the pin from taking the operator's version 4 first. `sync` and `get` were not protected at all.

**Rule.** A local copy is dropped only if the drive serves that version or one that *supersedes* it, has saved it again, or has expired or purged it.
"A proven descendant" was the first wording, and is too weak: the operator's version 4 descends from version 2, and is served.

| Option | Result |
| --- | --- |
| Only a served descendant of the copy's own epoch counts | Safe, but after each cold start an offline `get` leaves a needless copy of every changed file. It also misses 3 lost disks, which begin no epoch. |
| The same, and each peer stores which versions it has checked | A row for each cached file, and still no proof for files fetched after the check |
| The writer confirms its base with the holders | A round trip for each blind overwrite after a restart |
| **The writer records, without a message, that it could not read its base** | Chosen. The lineage carries the highest such version. A needless mark only costs the holders of old copies a lookup. |

- The shortcut "a higher version of the same epoch" is gone from the clients, so they ask their own peer once for each replaced file.
- The batch that stores a head which does not supersede a held version also stores that version, in the table of undone saves. So no task has to win a race, a restart
  loses nothing, and the separate list, its retries and its way of saving a copy are deleted.
- A lost version becomes a conflict copy, and never replaces its successor, whose content another laptop may still bring.
- The deletion of a moved file supersedes its source only if the destination is served.

**Limit.** A writer trusts the receipts of holders that it believes to be running. If it replaces a file in the seconds before it notices that all of them have failed, the result
equals a replacement just before that failure.
