# The page beside colleagues and outages

A model-run trial in a browser found eight kinds of fault. They had three causes.

## The page believed what it had only begun

A click on "Download" counted as a read, and erased the record of the last upload. A page cannot learn whether a download ended, and a download is a new file, so the user still has the older one anyway.

| Option | Verdict |
| --- | --- |
| The peer records which links it has served to the end | It misses a download that was only viewed, and a small one that is cancelled in the browser's dialog. |
| Any earlier upload is a possible base until a comparison disproves it | Taking turns on a small text would leave a copy whenever lines are rewritten. |
| The last upload is that of an editor that has stayed open | Built first. A merge that dropped a colleague's added words became a conflict, and an existing test failed. |
| **The last upload is a possible base if the comparison shows nothing** | Built. Text is compared as before, and content that cannot be compared gets a conflict copy. |

The cost: users who take turns on a file of over 8 MiB through the page get a copy at each turn.

An upload without a reply was "failed" unless it was over 4 MiB. Every upload now repeats its request with the same idempotency key, which deleted the threshold.

## It named paths and times, not directories and versions

An upload now sends its directory's ID, and asks for that directory's path when the write is refused. A restore applies the plan that its question showed, by the key of the dry run. The view before a directory's deletion begins before the
first of its entries was deleted. Changes have a cursor.

`meshdrive web` ran the routes in its own process, which cannot store a plan, so five tests failed. It now passes those requests to the peer.

## It counted selections, not changes

A request for a tree reports what it did, also when part of it failed, and is repeated with its key while outcomes are unknown.

## Limits

A file input reports no empty directory. The button uses the browser's directory picker where there is one (Chromium, on loopback or HTTPS), and otherwise says to drop the directory. The test supplies real handles from the
browser's private file system, since no driver can operate that picker.

The check of a removal counts hosts in the roster, not live servers: a removal must not be refused because a server is restarting.
