# The mount, WebDAV and the page with homes

## Offline for each scope

The mount had one offline state, from the problem `too_few_servers`, so a site without its uplink had a read-only mount. A prototype suppressed that problem, and calls outside the home then waited for their timeouts.
Now each wait names its path, and a path in a home follows that volume's `available`.

Three things still depended on other sites:

| Step | Now |
| --- | --- |
| The check of a first save searched the history of each directory above it. A volume's entry is in the root's shard. | That entry is final, so it has no history to search. |
| The `close` of a shell's child asked for the status, which took 1.5 s behind a geostationary link. | In a home, the read of the lease stands for it, and the status is refreshed in the background. A full disk at the home is then noticed by the save, which keeps the edit. |
| After a restart in an outage, WebDAV answered 503 for the root, through which clients reach the home. | It lists the stored root, if that has a volume. |

In a trace of `benchmarks/mount-home.sh` behind a geostationary link (670 ms), no call of `cp -r`, `rsync -a` or `rm -r` in the home took more than 172 ms, so none crossed the WAN. That was a debug build at a load average of 140.
A file of `cp -r` is one lease, acquired beside the previous save, one save and two to three local lookups.

## Moves between volumes

The mount answers `EXDEV` before any other step, because a rename may first save conflict copies or remove an empty target.

| Option for WebDAV | Verdict |
| --- | --- |
| 502, which RFC 4918 has for another namespace | It leaves the move to the client, and users would see an error. |
| Replace an existing destination, as the RFC says | After an interruption, the client's repetition would delete the files that were already moved. |
| **Copy and delete each file, and merge directories** | Chosen, with the code of `meshdrive mv`. The replacement of one file is judged like any save. |

## Many small uploads from the page

A browser opens 6 connections, so the page had 3 uploads in progress, and the peer commits in batches from 16.

| Option | Verdict |
| --- | --- |
| HTTP/2 | Browsers need TLS for it. |
| A file set | It is one transaction, so one refusal fails all files. |
| **A request that carries up to 64 ordinary ones** | Chosen. Each keeps its headers, its idempotency key and its reply, so the states of an upload did not change. |

Two tests picked saves by the method `PUT`. With batches one timed out, and the other passed without dropping a reply. Both now count the saves in a batch.
