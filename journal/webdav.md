# WebDAV

## A library or our own handlers

The plan was dav-server. Reading the source of version 0.11 showed these conflicts with the guarantees. None was run.

| dav-server | Consequence |
| --- | --- |
| `MOVE` and `COPY` delete an existing destination first. | A save by rename is not atomic. A rename that changes only letter case deletes the file. |
| `PUT` flushes before it compares the length. | A short upload is saved. |
| `PROPFIND` skips listing errors. | An unreachable directory looks empty, and a sync tool deletes its copy. |
| `GET` sends its status before it reads. | A 200 can be cut short. |
| The lock trait has no error besides a conflict, and the built-in table never expires a lock. | An unavailable drive looks locked. |
| File system errors cannot express 412, 423 or 503. | Refusals lose their cause. |

Nearly every method would have needed a wrapper. The handlers are written on axum and roxmltree instead, and share the
HTTP API's upload, range and error code. litmus passed 103 of 104 tests at the first run: roxmltree accepts a prefix
bound to an empty namespace, which is now checked.

## Fragments in the request line

hyper builds an `http::Uri`, which drops a fragment, so `DELETE /dav/a/#x` deleted `a`, and `POST /v1/files/a#x`
appended to `a`. hyper 1.13 has no option or extension for the raw target.

| Option | Verdict |
| --- | --- |
| Patch hyper or http | A fork to maintain for one check. |
| Search all received bytes for a request line | Scans every upload, and refuses files that contain HTTP logs. |
| Follow the framing beside hyper | Chosen: about 70 lines, and body bytes are skipped by count. |

## The base of a save

Most clients send no etag, and WebDAV has neither process IDs nor a close event.

| Rule | Fault |
| --- | --- |
| The version at `LOCK` | A program that locks only while saving overwrites a colleague. |
| The client's last read | Behind a file system client, an indexer's read hides the conflict. |
| The client's oldest read since its last save | Reopening a changed file never helps. |

An indexer's read and a user's reopening are the same request, so no rule is right in both cases. The first design gave
single programs the second rule and known file system clients the third, overridden by a lock held for 10 s or by a save
repeated 5 s after its refusal. A review found four silent overwrites in it:

| Case | Cause |
| --- | --- |
| A program opens a file, locks it later and saves after 10 s. | The lock's age does not show which version the program holds. |
| An autosave follows a refusal, or a 423 or 503 that was counted as one. | Elapsed time does not show a decision by the user. |
| An indexer reads through `rclone mount`. | No list of file system clients is complete. |
| A colleague creates the file between the two renames of a save. | The first rename deleted the base. |

Now every client gets the third rule, because a false refusal loses nothing. The base advances only when the client reads
the version that a 412 named, and a removal keeps it. The cost is one refusal whenever people take turns on a file without
etags. A known file system client's read within 5 s of the refusal is ignored, since it may be a cache refresh. That time
is an estimate: no macOS or Windows client was available.

At first a 404 deleted the base. A review found that a lookup between the two renames of a colleague's save then allowed
a blind overwrite. A 404 now permits only the creation of a file that is still missing.

Bases are in the peer's database, since a restart would otherwise turn each open file's next save into a blind
overwrite. That costs a disk sync at a client's first read of a file: 0.7 ms instead of 0.4.

That still left one silent overwrite: an indexer reads after the refusal, and the editor saves again. The two cases send
the same requests, so no rule can tell them apart.

| Option | Verdict |
| --- | --- |
| A read never advances the base | Without etags, the file could never again be saved or deleted under its name. |
| A longer delay, or a required `LOCK` or whole-file read | Guesses about clients that nobody here can run. |
| Save the client's content under another name | The client is told that its file is saved when it is not. |
| Copy the colleague's version to a new name, then save | Chosen. Both versions are files whichever case it was. The cost is a needless copy after a real reload. |

The same reading found two more overwrites. Replacing or deleting a directory ignored the bases of its files. Two people
with the same program on one peer shared their bases; the user name is now a part of the client's identity.

## Lease lifetime

A lease as long as the lock needs no renewal task, but a laptop that sleeps would block the file for 10 minutes. So the
lease lasts 10 s, and the peer renews it or acquires it again.

## Overhead over the HTTP API

Timed with curl against `meshdrive cluster up`, reading at another site. Each figure is the median of 3 alternating
runs, on loopback on an otherwise idle 32-core AMD EPYC virtual machine.

| | Save 4 KiB | First read | Save 256 MiB | First read |
| --- | --- | --- | --- | --- |
| HTTP API | 6.0 ms | 0.4 ms | 0.91 s | 0.50 s |
| WebDAV | 5.9 ms | 0.7 ms | 0.87 s | 0.54 s |
