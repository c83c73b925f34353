# Checking disks and real programs

Random faults had passed 185,000 saves through the HTTP API, yet ordinary procedures lost files, and real programs lost edits on
the mount. The fault test judged only replies, so a missing replica showed only if the two servers that it destroyed at its end were
the remaining holders. The mount's test ran one synthetic program, and never stopped a mount.

## How to look at a disk

| Option | Result |
| --- | --- |
| Ask the peer for its holds or its count | Not tried: that is the accounting under test. |
| Parse SQLite, the redo log and the packs in the testbed | Not tried: independent, but a second implementation of formats that were changing. |
| Stop all servers, copy `state/`, and decode the copy with the store's library | Chosen. The check reads only the index's retention bit, hashes each object, and walks each version's tree from the etag that a client saw. It reads 5faf64b's disks too. |

A corrupt database ends the process that reads it, so the copy is read in a subprocess. The record holds only the results that changed
since the previous check.

A server cannot know of a flipped bit that it has not read, and the scrub takes days. Undoing the flip after the fault would hide what a
later read does with it. So the damage stays, a corrupt replica on that disk counts as held, and its host stays one of the two that may lose state
until a check finds the disk intact. The price is that the check cannot see a server that has found a corrupt replica but still indexes it.

## Runs

All ran on one shared 32-core machine at load averages of 8 to 400, with data in memory. 5faf64b is a release build, and the others are
debug builds. Loads are 1 to 25 writes a second for 15 to 240 s, with `--cache-quota 1MB` in most runs. These are all runs.

| Build | Faults and options | Seed | Versions; disk checks | Result |
| --- | --- | --- | --- | --- |
| 5faf64b | `pause`, retention 10 s, as a control | 5 | 954; 25 | Passed |
| 5faf64b | `drain,replace-server`, shared hosts | 2 | 979; 33 | 12 CleanStatus: two replicas on one host |
| 5faf64b | `wipe,kill` | 3 | 885; 18 | CleanStatus on a laptop, with 29 versions short of replicas |
| 5faf64b | `bit-flip` | 4 | 751; 8 | A server restarts for ever |
| 5faf64b | `bit-flip,wipe,drain,replace-server`, as in CI | 1 | 305; 4 | A damaged server aborts |
| 5faf64b | `retire-servers`, `slow-uploads`, 50 s | 2; 3 | 190; 59 and 852; 58 | 3 and 1 files lost, 49 and 25 CleanStatus |
| 5faf64b | The same with drains of at most 8 s | 1 | 1,013; 36 | **Passed** |
| 5faf64b | The same for 20 to 25 s | 1; 3 | 171; 18 and 177; 27 | **Passed**: each had one retirement |
| 5faf64b | The same for 25 s | 2 | 152; 48 | 1 file lost, 38 CleanStatus |
| a74a4fe | `bit-flip`; with `kill,restart-all` and retention | 11; 12 | 1,502; 24 and 1,493; 49 | Passed, with 73 flip faults |
| 9ea1af2 | All faults, six workloads, `fibre` | 21 | 2,878; 18 | LeaseExclusion: correction 1 |
| 9ea1af2 | The mount's test | 22 | 485 | ErrorNumber, and no clean status: corrections 2 and 3 |
| 9ea1af2 | `retire-servers` | 31 | | The test failed: correction 4 |
| 9ea1af2 | `drain,replace-server,wipe`, shared hosts | 32 | 767; 11 | Passed |
| 5116ea6 | `retire-servers`, `slow-uploads` | 31; 42 | 1,001; 18 and 613; 43 | Passed |
| 5116ea6 | Membership and disk faults, shared hosts, retention | 33; 41 | 1,134; 13 and 4,284; 12 | Passed. In seed 41 one retirement took 145 s, at a load average above 100. |
| 5116ea6 | All faults, `field` | 34 | 291; 10 | Passed |
| 179b454 | `bit-flip,wipe,restart-all` | 46 | 2,481; 53 | Passed, with 57 flip faults |
| 179b454 | All faults, six workloads, shared hosts, `fibre` | 45 | 3,418; 60 | ExactlyOnce and Durability: correction 5 |
| e19ca34 | The same for 100 s; the mount's test | 45; 22 | 2,307; 54 and 489 | Passed |
| 7962484 | The same for 180 s; `retire-servers` | 52; 53 | 4,393; 28 and 530; 49 | Passed |
| 7962484 | Six runs of 15 to 30 s for CI | 1 | | Passed |
| 5e25c9e, with fast commits | All faults on `fibre`; `retire-servers`; disk faults and removals | 61; 62; 63 | 3,109; 24, 963; 39 and 2,075; 14 | **Replication: a fault of the product**, 17, 7 and 48 times |
| 6cf5e81 | `retire-servers`, as in CI | 2 | 130; 26 | Passed |
| f54ea38, with compression | All faults on `fibre`, 45 s | 71 | 1,118; 9 | Replication, 16 times |

With fast commits, a retry through another server of the member succeeded with only 2 `replicas`. The retry collects 3 receipts
besides its own peer, and the reply leaves out the record's author, who may be one of them. No other rule failed in those runs.

The loss of saves in flight needs a long drain and some luck, so CI uses the one short seed of three that detects it in 5faf64b.
On the saturated laptop, many slow uploads fail with `unavailable` or time out, in 5faf64b as later. Seed 42 had 65 and 49 such
writes, beside 268 successes of all workloads. That is safe, and was not examined further.

| Build | Seed of `applications` | Operations | Result |
| --- | --- | --- | --- |
| 5faf64b | 1 | 467 | 14 LostEdit, some of them false (correction 6); an uncommitted version of a database; 9 of 23 and 21 of 31 reads succeeded |
| 5faf64b | 2 | | The GeoPackage was deleted, which the test reported as its own error. It is now a violation. |
| 5faf64b | 2 | 637 | 8 LostEdit; 3 Integrity, among them an empty text; 8 OneWriterWins |
| 5116ea6, before file units | 43 | 322 | Integrity: a stored version of the GeoPackage had rows that were rolled back |
| 179b454 | 44 | 511 | LostEdit and ReadAvailability: corrections 6 and 7 |
| e339720 | 44; 47 | 742; 758 | LostEdit: correction 6; passed |
| e19ca34 | 44; 48 | 653; 596 | Passed; Integrity: correction 8 |
| e19ca34 | 47 | 624 | Integrity: correction 8. **LostEdit: a fault of the product.** |
| 7962484 | 48; 51; 1 | 603; 596; 218 | Passed |
| 5e25c9e; 6cf5e81; f54ea38 | 64; 47 and 72 with fewer kinds of fault | 456; 576; 285 | The applications passed. The HTTP load beside them had 4, 3 and 1 violations of Replication. |

In seed 47, vim had renamed a text away when its mount was paused. Another user's `sed -i`, which had read an older version, then renamed its
output onto the missing path. The mount took that for a creation, so a colleague's edit left the file with no refusal and no copy. `cp` and `rsync` did
the same in a script without faults. That script passes since 8ca08d9.

## Corrections of the tests

| | Reported | Cause | Change |
| --- | --- | --- | --- |
| 1 | A lease was granted while another was live. | Its holder was being removed, and a removal now ends a peer's leases. | A lease counts as live until its peer's removal is requested. Weaker by that case. |
| 2 | `EROFS` from `open` | The mount now refuses offline writes that way, as its page says. | The list of errors has it. |
| 3 | `low_redundancy` for ever | The status was right: spares from any site had left only 2 hosts outside the largest one. | A spare joins at the site of the server that it replaces. |
| 4 | `cp` found no `state/`. | A spare had just been started. | A server without that directory holds nothing. |
| 5 | Files that no write created | They were conflict copies of WebDAV saves by a user who had read two versions. | The new rule ConflictCopy checks them instead. It sees only those that a subscriber receives, and compares sizes, not bytes. |
| 6 | vim's edits were missing. | vim asks before it writes a changed file, and exits with 0 when its input ends. A first fix with `write!` and a test of `&modified` was wrong too, since vim had exited before that test. | The test answers yes or no, and only a special exit code confirms a save. Forced stale saves are now covered too. |
| 7 | `cat` found no file for 15 s. | A mount was paused between vim's rename and its new file. | A text may be missing. At the end that needs a failed edit during a fault of its own peer. |
| 8 | 19 versions of a GeoPackage had 1 to 19 of an edit's 20 rows. | The import had reported errors. The versions grow by one row each, so GDAL evidently went on without its transaction. | A failed import into a GeoPackage may be partial. Reads must still be prefixes of the final rows. |
