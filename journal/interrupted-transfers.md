# Continuing interrupted transfers

## Problem

A repeated save already sent only what the holders lacked, but the user had to repeat it: `put` and the mount's `close` failed after one
timeout. `get` started again from the cache, which does not help above its quota. A writer kept every chunk of a save until it ended.

## Options

Only the chosen ones were built.

| Question | Chosen | Others |
| --- | --- | --- |
| Who waits for an upload | The client repeats it, if an attempt has sent over 6 MiB. That covers a restart of the peer, and the commit. | The peer waits longer: it changes the meaning of `timeout_ms`, and dies with the peer. Every write waits: an offline `put` would take 100 s to fail. |
| For how long | 9 timeouts after the last progress; the web page, which can show its state, without limit | For ever: scripts and `close` would hang. |
| What a partial download is trusted for | A hash for each MiB in a second file, keyed by version and destination | Its length: wrong after a power loss or an edit. A sync for each checkpoint: slower, and still wrong after an edit. |
| The writer's copy | A cache entry once a holder has it. Encrypting again after a removal fetches from the holders. | No copy: the next save would have no reference. |
| When a streamed read delivers | Each chunk as it arrives | Each window when complete, as before: 32 MiB of silence is 18 minutes at 30 KB/s. |

## Results

200 MiB between laptops with caches of 20 MB and limits of 20 MB/s, in a debug build, one run each. The fault came after 130 MiB. Every command
succeeded without being repeated, and every download was compared. The figures are object MiB of that laptop.

| Fault | `put` | `cp` to the mount | `get` | Read on the mount | WebDAV `GET` |
| --- | ---: | ---: | ---: | ---: | ---: |
| The peer is killed, and starts after 3 s | 226 | 226 | 201 | 200 | 330: `curl --retry` starts again |
| The servers of the other sites pause for 40 s | 295 | 298 | 200 | 200 | 200 |
| All servers pause for 40 s | 6,293, then 564 | 6,538, then 649 | 200 | 200 | 200 |

The packs of the laptops had 16 to 36 MiB at the fault. With data directories on file systems of 120 MB, a file of 500 MiB passed through `put`, `get`,
`cat`, the mount and WebDAV.

## Failures and wrong guesses

- The 6,293 MiB were queued, not sent: the command took 12 s besides the outage, at 20 MB/s. Each retry queued the whole window again for servers that did not
  answer. A sender now pings a suspect holder first, which gave 564. The counter has since counted only answered requests; that was not run again.
- While only the other sites are away, chunks go on to the holder on the LAN, and are sent to it again by the next attempt. That probably explains the 295.
- A replaced holder was no source for its replacement, which fell back on the writer's copy. Every server that was sent chunks is a source now.
- Holders protected an upload's chunks under a random ID, so an earlier attempt's became evictable during a long later one. The ID now derives from the secret.
- `restore` failed on the small file system, because it fetched the whole version first. Above 64 MiB it streams.

## Not done

- A browser cannot continue a download after the process that served it has restarted, because its link is valid for 60 s.
- The mount does not retry a kept edit by itself, since its program was told that the save failed.
