# Undone removals and purges are repeated

**Problem.** In model-run testing, a laptop was removed after the backup, and all servers were restored. The laptop read later saves, and no `status` said so. The docs told admins to
check their lists by hand.

**Rule.** A peer that leaves a roster branch keeps it. Every removal, demotion, ended ticket and purge of that branch is pending until the drive's roster has it, or an admin dismisses it.
Meanwhile the peer reports the branch to the servers, shows it in `status`, and saves no undone file again. While a laptop's removal is pending, it saves nothing at all.

| Question | Options | Choice |
| --- | --- | --- |
| What is reported | A list of names; the signed records | The records. With a list, any reader's modified laptop could have anyone removed. Each peer verifies the branch from the fork and derives the changes itself. |
| Who repeats | An admin by hand; any server; an admin's peer by itself | An admin's peer. A server may not draw a key or remove anyone, and until a person acts, a stolen laptop reads. |
| Which branches count | All that verify; those whose writer is still an admin | The second. Retired servers and a former admin could sign a branch from an old fork. Others are only reported. |
| How peers are named | IDs; public keys | Keys. Both branches give the next ID to different peers. A peer that joined and left on the discarded branch loses its ticket instead. |
| Removals of servers | Repeat; report | Report. After a restore from before a replacement, the removed server runs again and its replacement is unknown, so draining it could leave too few. |
| Who stops saving | The peers that know; all acceptors | The peers that know, which include all servers. Otherwise one report would stop the whole drive until an admin connects. |

A purge is not repeated while its tree is the file's newest again, since that would make the file unreadable. It stays pending, and does not hold up the saves that may replace that version.

**Limits, which are inherent.** If no connected peer remembers a revocation, the drive cannot tell its history from one in which the revocation never happened. So a laptop that left before a purge
saves the content again if it returns before any peer that knows of the purge.

**Cost.** An admin's laptop asks one server after its start and after each roster change, at intervals that double from 2 s to 5 minutes, once the drive has had a cold start. A peer that has left
a branch replays its roster log once more at each start.
