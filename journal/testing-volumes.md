# Independent check of homes, batches, collection, access and the upgrade

All of this is model-run, by a tester that wrote none of the product's code. The machine had 32 cores and a load of 30 to 190 from other work, so the durations say nothing about speed.
[Promises and their tests](../docs/testing/promises.md) has the resulting list.

## What the fault test lacked

| Subject | Gap | Added |
| --- | --- | --- |
| Directory moves beside saves | Covered, but only outside homes | With `--homes`, `swaps` and `directories` each run in a home. |
| Batches | A peer batches from 16 commits on, and the load of 50 writes a second over 12 peers gives about one. | `imports` |
| Rebalancing | No run added a server without removing one. The disk check counted hosts, but no sites. | `--added-servers`, SecondSite |
| Collection of records | `--retention` switched it off, since the audit read every record. | `--collect-records`, Collection |
| Homes in outages | A home that refused every call during an outage passed, as long as half of all writes succeeded. No run with homes was in CI. | `home-outage`, HomeAvailability, `.ci/checks/34-volume-faults.sh` |
| Access | Nothing | `access`, `read-only`, AccessControl, GrantedAccess |

## Decisions

- **An outage lasts until its calls have succeeded,** for at most 90 s each. A share of successes within a fixed time would measure the machine's load.
- **A run must show its mechanism** (Coverage). Five older cases had stopped reaching their triggers, and a workload can do so without any error. The evidence comes from the disks and histories, not from the product's counters.
- **Access has its own record, and the other rules see it without the refusals.** Otherwise each denial is a read that goes backward. A denied write that was applied then has no origin, which ExactlyOnce reports.
- **A denial is wrong only on a peer that has already used its grant.** A peer learns of a grant after the admin's call has returned, and the docs give no bound.
- **New faults are drawn only with `--homes`, and added servers are an option,** so the schedules of existing seeds are unchanged.
- **With collection, clients retry for only half of a record's lifetime.** A later retry is a new write by the docs.
- **Rejected: restores of most servers.** They may undo saves and reuse version numbers, and every rule identifies a version by its number. The simulator and `tests/membership/restored_*.rs` cover them. `old-disk` restores up to two servers.

Each rule has tests that plant its violations, in `testing/testbed/src/check/tests/{access,homes,placement}.rs`.

## Finds

All three were on edbd527f.

| Find | How it showed | State |
| --- | --- | --- |
| A write in flight during its member's revocation returned 403, and was applied. | ExactlyOnce, in 1 of the first 5 runs. With 8 writers racing each revocation, 14 times in one run of 50 s. | Fixed by af12ed75 |
| A revoked laptop reported cached versions as undone by a restore, and tried to save them again. | Only in a status that the test printed while it waited: the run passed. The audit now asks every peer for `/v1/undone`. | Fixed by af12ed75 |
| After a home's move, the loss of an off-site server left a tenth of the files without an off-site copy, and `status` had no problem. | SecondSite, in 1 of 7 runs with homes. A script then showed it in 2 of 2. | Fixed: a sender still counted a released copy, and the server that had released it repaired only the copies at the site. A simulated test shows it. |

A pin in a revoked volume also stayed `complete` although its reads were refused. It now reports `pin_no_access`.

A revoked member, an unlisted one, a guest and two servers were each asked for a closed volume's later names and bytes: by every `GET` route with 7 sets of parameters, 11 commands and 2 event streams.
Their data directories and logs were searched too. Nothing appeared.

## Runs

Each ran once, on `fibre` unless it says otherwise. "Dev" is a build with debug assertions.

| Commit | Run | Load, s | Versions | Result |
| --- | --- | --- | --- | --- |
| 7a0090e5 | 3 homes with `imports`, `swaps` and `directories`; 3 home outages | 45 | 2,993 | Passed |
| 7a0090e5 | Collection and 2 added servers; 553 batched records, 2,880 moved objects, 780 shortened histories | 80 | 3,863 | Passed |
| 7a0090e5 | Five runs of `.ci/checks/30`, `32` and `33`, with the new rules; `loopback` or `field` | 20 to 25 | 1,919 | Passed |
| 7a0090e5 | The upgrade under load from each release, `loopback` | 70 | 2,649 | Passed |
| edbd527f, dev | `testing/check-promises.sh` without old binaries: 7 runs, 2 at once, in 630 s | 60 to 100 | 20,609 | Passed, but see the second find |
| edbd527f | 3 homes with `access`, twice | 20 | 2,291 | **ExactlyOnce** in one |
| edbd527f | `access` with racing writers, twice | 50, 60 | | **ExactlyOnce** in both; **Durability** in the one with the check of `/v1/undone` |
| edbd527f | 3 homes, with removals, a drain, a move and lost disks | 150 | 8,005 | **SecondSite** |
| edbd527f | 2 homes, collection and 3 added servers | 130 | 4,990 | Passed |
| af12ed75, dev | `access` with the seed that had failed; both access workloads under 8 kinds of fault; the run of `.ci/checks/34` | 50, 80, 20 | 2,557 | Passed |
| af12ed75, dev | The upgrade under load from each release, `loopback`; `test-release.sh` from each | 90 | 3,061 | Passed |

No run failed by a timeout.

## The 262 black-box cases

On optimized binaries of 7a0090e5, 252 passed.

| Case | Result | Judgement |
| --- | --- | --- |
| `field/samba_locks_not_shared_between_sites` | Failed | As at fd01d72. It ran before the SMB gateway existed. |
| `restores/saves_by_rename_grow_every_server` | Failed | A known issue |
| `clients/loss_rclone_sync_skips_same_size_edit` | Failed | As at fd01d72. Its remote lacks the `vendor=owncloud` that the docs require. |
| `operations/outage_state_of_other_drive_adopted` | Failed, also without its trigger | The case is wrong: its second round deletes every `state/` of a drive that has saved, which then waits by design. `state_of_other_drive_is_refused.py` tests the same. |
| `membership/removal_lost_waits_for_other_removal` | No trigger | The removal ended before the case could interrupt it. It passed with 30 files of 5 MiB instead of 150 of 1 MiB, which have surplus copies. |
| Five in `storage/` | No trigger | Rewritten in `tests/known_issues/fixed`, and passed |

| Rewritten case | Why it missed | How it now shows its trigger |
| --- | --- | --- |
| `receipt_of_wiped_holder_is_not_committed` | A file of 8 MB is striped over 6 holders. | The base has 4 MB, its surplus copies are wiped, and the append must still run when the disk is lost. |
| `repair_goes_on_after_three_full_servers` | The site had two holders. | It waits for exactly 3 replicas, and selects a site with one. |
| `sweep_keeps_chunks_below_corrupt_page` | The index page has a new format version. | It also waits until the damaged server has swept. At af12ed75 some drives had only 4 or 5 holders, so it selects the servers by what they retain. |
| `collection_goes_on_after_failed_copy` | Every status now has `disk_full`. | The disk is filled once a slow copy has begun. |
| `file_needs_no_holder_of_empty_stripes` | A file of 2 MB from a pipe is no longer striped. | A striped file is truncated to 2 chunks, and a named holder must have none. |

They were not run against the commits that had those bugs, whose placement and formats differ.

## The upgrade

The old binaries were dev builds of 5faf64b (0.1.0) and fd01d72 (0.2.0).

- The first start of a server of 0.2.0 makes 11 syncs before it serves. The test kills the six servers at syncs 1 to 10, five times each.
- A laptop of 0.2.0 shows "upgrade meshdrive here" in `status`. **One of 0.1.0 is not told,** and that program cannot change. The servers name it as `peers_outdated`. Both read their pins, refuse saves and lose nothing.
- Wrong guess: the archived fixture could hold a synchronized directory. An extracted directory is another one, so `sync` rightly merged it as in a first run. `test-release.sh` upgrades in place instead.
- The upgrade from 0.1.0 revives its mount's expired leases for one lifetime, as the changelog says. That refused an `unsaved retry` once, so the test now waits for the lease.
- The mount of 0.2.0 refuses to open a file while offline, so the unsaved edits are now opened before the servers stop.
- The examples that need systemd, a package or a second machine's address were not run. `meshdrive-testbed bench` and the build commands were left out too.

## The last checks

`testing/check-promises.sh` ran with seed 1 on optimized builds of 61e3877 and of 7fd7437, which has the release's last change of the product. Each run has 7 fault tests and 4 upgrades.

| Commit | Result |
| --- | --- |
| 61e3877 | 10 passed. The upgrade from 0.1.0 failed at `unsaved retry`, with a script that did not yet wait for revived leases. It passed with the present one. |
| 7fd7437 | 10 passed. **`homes` broke OfflineReads,** and that is open. |

In that run a laptop reported the pin of a directory of the `swaps` workload as complete, and all peers were killed 0.2 s later. Two seconds after that, two pinned reads of one file got `catching_up`. No answer was wrong, and no save was lost.
The cause was not examined. A guess: the pin reported a state that was not yet synced. The run was not repeated.

Of the 262 black-box cases, 251 passed on 61e3877:

- The three that fail as above still do, and so does the one that is wrong. The five of `storage/` miss their trigger.
- `retained_version_with_wrong_clock` missed its trigger twice, since no read failed. It had reached it on 7a0090e.
- `capacity/throttled_gateway` failed, as it [at times does](slow-servers.md#what-remains) on 7a0090e too.
