# Independent tests of access lists, mass changes and the gateway

Model-run, by a tester who wrote none of the code, from `docs/access.md`, `docs/disasters.md`, `docs/gateway.md` and `SECURITY.md`.
It used the optimized build of af12ed75: one drive of 5 or 6 servers and up to 9 laptops, on loopback of a busy machine. Each case ran once, and no program was modified.

## What was tried

| Test | Result |
| --- | --- |
| An unlisted member, an unlisted admin, a guest and a server, each with about 40 commands and 14 routes, `watch` and WebDAV, against marker names and content in a closed volume. The member also used the mount. | No marker appeared. Reads by file ID gave 403. |
| A revoked member with a pin, a mount, `watch` and two `sync` processes; an expired guest | Both were refused, also after a restart. |
| A search for the markers in the data directories and logs of servers and outsiders | No match. This finds only plaintext. |
| Moves and copies between a closed and an open volume | An outsider's history and events showed no closed path. |
| Edits in `sync` and on the mount during a revocation | They stayed local. The three that were checked were saved after a new grant, the mount's by `unsaved retry`. |
| A full quota, through `put`, `append`, `cp`, `mv`, the mount, WebDAV, `sync` and SMB | Each refused. The sources of moves stayed, and the mount and the gateway kept unsaved edits. |
| Read-only, through the commands, the mount, WebDAV, `sync` and SMB | Each refused, and `sync` kept the local edit. |
| A grant to an offline guest; a join while all key holders were offline | The guest read after its start. The new peer reported the missing key, and read within 3 s of a writer's start. |
| 135 appends from 3 laptops to one file, in a volume with a home and a list | All were saved. |
| The recovery key; a rotation, read-only and a group removal at once; `SIGKILL` of every peer | Reads, saves and refusals were as expected afterwards. |
| 150 overwrites, 5 renames and a deletion by one member, in an open and in a closed volume | Reported at the first check, after 8 s. With access, `restore -r --member` restored all but the file that a colleague had saved since, and listed that. |
| About 40 invalid, repeated or differently cased arguments | Clear errors, or the expected effect. `2TB`, `2tb` and `2 tb` are equal. |
| The gateway with 4 users and `smbclient` | A second writer got a sharing violation for a write, a rename and a deletion. Only the listed user saw the closed volume, and only once its site was trusted. A group removal ended that. `o'Neil`, `Zoë` and `root` need `--login`. |

## Findings at that commit

1. **The documented backup omits closed volumes and exits with 0.** `get -r /` gave no warning on a server or on an unlisted admin's laptop, although the docs promised 0 only for a complete copy.
2. **The suggested restore skips a closed volume and exits with 0.** The report of a mass change said "directories that this peer cannot read", without the volume's name or the need for a grant. Its 150 files stayed encrypted.
3. `volume revoke hr ben` succeeds without a warning while Ben keeps write access through a group.
4. `volume grant` for an invited member that is no guest fails with "no member" until its first peer joins.
5. Overwrites of 130 and of 150 files that the same peer had just created were no mass change. The detector exempts a peer's 64 newest files; the docs say 100 files.
6. A WebDAV `MOVE` out of a read-only volume gives 403, but leaves the copy at the destination. `mv` refuses before it copies.
7. `pin` of a volume without access fails, but the pin stays, and `status` reports it as a problem.

A wrong guess: a guest's `unsaved` listed another member's edits. That store belongs to the operating system's user, which all test peers shared. Each user of the gateway has its own.

## Not tested

The page in a browser, reads by etag, `peer list` with paused work, a ransomware run through `sync`, delayed or partitioned networks, and the goals for speed and scale.
