# The documented backup exited with 0 although it was incomplete (K131, K204)

**Found by** model-run independent testing. The closed volumes were a known issue.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Files that were moved meanwhile had neither name. A deleted directory gave exit code 4. | The listings are settled at the newest time in the first one, but only for paths that one of them had. | A quorum listing includes deletions. |
| A truncated copy stayed. | It counted as a local edit, and only a changed status was noticed. | The backup reads every copy, and fails for each that differs. `--force` replaces it. |
| Nothing was fetched at a site that was cut off. | The root directory was read at a quorum, and the homes were listed by themselves only without one. | The root is read locally, and the homes are listed by themselves too. |
| `put -r --force` kept a colleague's mode. | An unchanged local mode was never saved. | It saves the mode that the drive had at the last transfer, also for directories. |
| A server or a member's laptop omitted closed volumes. | Such a peer shows no trace of them. | `status` has their number. The backup fails unless as many are excluded by name. |

**Moves.** A listing misses a file only if it reads the destination before the move and the source after it. It then has the source's deletion, so its newest time is not before the move.
The next listing has the file or a new deletion at the destination, and each such path is looked up at that time. A directory that has left its path raises the time to that of its departure, and is listed as it was then.
A new deletion with an earlier time causes another listing. Only times that the writers have stored are compared; this machine's clock is not used.

**Options.** Listing until two listings are equal needs no times, but never ends on a busy drive. One listing with `at` set to the start of the run would miss the saves of a writer whose clock is ahead.
Replacing a differing copy unasked would displace the edits of someone who works in a copy of the root. Naming hidden volumes would break the rule that a member without access does not see them; a request for a guessed name was already refused as forbidden.

**Cost.** The backup reads the whole local copy, and lists at least twice even if nothing has changed. Quorum listings of `get -r`, `cp -r` and `mv` also carry the retained deletions. Members who are no guests learn the number of hidden volumes.

**Open.** A file that is moved during the first listing into a directory that is itself moved during the last one can still be missed.

**Test.** `tests/cli/backups.rs`, and `tests/known_issues/fixed/backup_on_server_omits_closed_volume.py`.
