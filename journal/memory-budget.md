# One memory budget

## Problem

Every bound was for one request, so clients multiplied it. The figures are the peak RSS of one laptop, with 4 servers on
loopback, on a 32-core machine that other builds kept at a load of 35 to 50. "Before" is the release build of 0.1.0 and
"after" a development build, so only the memory compares directly. Each is one run.

| Load | Before | After |
| --- | --- | --- |
| 1,000 unread downloads of a 16 MiB file | 3,687 MiB | 336 MiB |
| 48 uploads of 40 MiB | 2,456 MiB | 316 MiB |
| One edit of 190,000 one-byte ranges | 3,032 MiB, and no reply in 200 s | 168 MiB, 0.4 s |
| Median of 1,500 small saves, without and with 1,000 unread event streams | 16 ms, 631 ms | 67 ms, 86 ms |

Two development builds, run alternately, took 6.2 and 8.8 s for the 48 uploads without the budget, and 6.0 and 9.1 s with it.

## Downloads

| Option | Verdict |
| --- | --- |
| Admit a fixed number of downloads | Not built. Clients that never read would keep the slots. |
| Disconnect the client that has stalled longest | Not built. It cuts off `cat FILE \| less`, and a 200 must not be cut short. |
| Always send small copies | Not built. Every fast read would pay for a copy and for more system calls. |
| Drop the decrypted chunks of a stalled read, and decrypt them again later | Chosen. Nobody is refused. |

A chunk that was handed to the HTTP library cannot be taken back. So whole chunks are handed over only within a share for
which nobody waits, and 32 KiB copies beyond it. The library's buffer went from 408 to 128 KiB for each connection.

Bounded memory did not yet mean fair service. Each download verifies its whole range before the status line, and takes a
turn before it stalls. These are reads of 500 kB, started 2 s after 1,000 unread downloads of 100 MiB:

| Step | First read |
| --- | --- |
| The budget alone | 509 ms, behind 4,000 checks in the disk's queue |
| Long reads share 8 checks | 7 ms, but the downloads were still verifying after 10 s |
| A check counts for every read that began before it | The downloads start sooner, and the read waits 2,248 ms for their turns |
| Short reads have their own share | 37 ms |

A long read that arrives with the 1,000 still waits for one turn of each: 2.3 s, against 5.3 s before the budget.

## Uploads

An upload reserves memory for an object when the object is complete, and the network frees it. Reserving before the
bytes are received was rejected, because a client that sends slowly would hold the reservation. The price is up to two
chunks outside the budget for each of at most 1,024 saves.

One pool for everything was rejected too: uploads on a slow link would hold it for seconds, and block local reads.

## Edits

Each range was its own chunk, each remainder between two ranges another, and all pages were rewritten at once. Bounding the
concurrency alone would have left a file of 380,000 objects. Now more than 1,024 ranges share chunks, and adjacent
remainders are copied into one chunk. Fewer ranges keep their own chunks, since sharing sends small ranges twice.

## Event streams

The memory was never large (52 MiB). Each version woke 1,000 tasks, which ran ahead of every step of every save. Streams
now pass one lock, and yield inside it, before each batch.

# Pins

A pin's update after an append walked the whole tree three times: to fetch, to retain and to check. It now walks the
difference from the pinned version. That trusts the pinned tree, so an update is recorded only if that tree is still
pinned and the store has lost no pinned object meanwhile. Skipping every page that is marked as pinned was rejected: a
pinned page does not prove that its children are.

With 20,000 appends in the log and 5 more a second, the laptop used 1.00 cores before and 0.04 after.

A pin now compares the bytes that it lacks with the free space before it fetches a chunk. The first test of that still saw
the whole file arrive: the prefetch of a running upload had no such check, and now stops at the free space too.

# Bodies of saves

The chunks of each save were outside the budget, and 1,024 saves may run at once. The budget had also gained a share of 96 MiB that the manual did not list. These are
the peak RSS of a laptop that starts at about 80 MiB, in one run each of optimized debug builds, with 4 servers on loopback and tmpfs at a load average of about 50.

| Load | Before | After |
| --- | --- | --- |
| 1,000 unread downloads of 16 MiB | 345 MiB | 344 MiB |
| 48 uploads of 20 MiB | 449 MiB, 4.5 s | 320 MiB, 4.9 s |
| Both | 662 MiB, 4.4 s | 503 MiB, 3.8 s |
| 200 uploads of 6 MiB | 1,114 MiB, 6.5 s | 267 MiB, 6.1 s |
| 600 uploads of 2 MiB | 1,577 MiB, 8.0 s | 409 MiB, 6.3 s |

| Option | Verdict |
| --- | --- |
| A reservation for each chunk | Not built. Every waiting save would keep its first chunk, which stays inline until the second arrives. |
| One for the whole save | Not built. A dozen long uploads would keep a thirteenth waiting for hours. |
| Turns of 8 chunks, which a slow client loses | Chosen. It answers the earlier objection to reserving before the bytes arrive. |

What remains outside the budget is the partial chunk of each slow client, and the inline parts of a file set.
