# Independent testing of release 0.4.0

All of it was model-run. Each tester had the promises, the binary and an own network namespace, and none tested an own change. A find needed a script that repeats it.

## Before the fixes

Three testers had about 45 minutes each.

| Part | Finds | The worst |
| --- | --- | --- |
| Operations: upgrades, restores, `recover` | 10 | After an upgrade from 0.3.0, files were reported as damaged, and no peer of a drive with a volume started. Both builds claimed the same format and protocol. |
| Access lists, quotas, the gateway, member restores | 14 | `restore --member` deleted files that the member had only moved between volumes. |
| Saves, moves, listings and the catalog | 9, of which 5 confirmed earlier leads | In a closed volume, a confirmed upload into a removed directory was in no listing. |

The upgrade failed because no fixture had been written by the previous release's own binary with a volume and a cold start. `release-0.3.0` is one.

## After the fixes

Two other testers compared the builds before and after, for about 20 minutes. Five of their seven finds were regressions, so a fix needs this step.

| Find | Result |
| --- | --- |
| With shared hosts, one crash stopped saves | [Fixed](bugs/k106-record-on-two-acceptors.md), except in a home on 3 hosts |
| `restore --member` left a file overwritten | [Fixed](bugs/member-restore-deleted-copies.md) |
| One cut-off home blocked `restore --member` everywhere | [Open](bugs/member-restore-deleted-copies.md): a fix hid a moved file, and was undone |
| Reads of a complete pin failed at a cut-off site | Fixed for `get -r`, which now reports an outdated copy only for a home (`fixed/get_fetches_pin_at_cut_off_site.py`). [Fixed later](bugs/k135-outage-looked-empty.md) for `find` and `conflicts`. |
| A first upload on the page leaves a needless copy of a binary file | Open. Avoiding it would let a cancelled download replace a colleague's edit again. |
| `mv` within a volume leaves a database's log | Open, and no regression |
| A pinned listing briefly splits a file set after a home's outage | [Fixed later](bugs/pin-splits-file-set-after-epoch.md), and no regression |

One changed test became weaker: `uploads.test.js` no longer shows that a complete rewrite after a download is saved without a copy, because it is not.

A third tester had 8 minutes for the fixes in this table, and found two regressions in those of `restore --member`. No independent tester has tried their last form, restores and `sync` moves in a full volume, crashes of the gateway, rebalancing, file sets on slow links, or the fixes for closed volumes, quotas and a first `recover`.

## Leads without a script

- A `mv` stalled for 120 s when its volume became read-only, in 2 of 11 runs.
- A new home that was cut off before its first save refused one for 120 s, in the only run.
- A loop of `mv` over a shapefile's parts into another volume exits with 4 for the parts that the `.shp` has taken along.
- `cp --force r.shp DIR/` keeps an old `r.qix` if `DIR` has no `r.shp`.
- On one machine, 24 and 48 laptops that created files below the same missing directories took under 1 s. That failure needs latency.
- By reading, a lost `.shp` and one silent server block its other parts, and `moves.rs` derives a directory ID without the recovery's key version.

## Simulated schedules

At 7abfecf5, 4 of 3,642 home schedules among the seeds 1000010000 to 1000160000 failed. [Their causes are fixed](bugs/home-schedules-of-0.4.md).

## After the changes to speed

Three new testers had 20 to 37 minutes each, on a machine with a load average of 70 to 240.

| Part | What held | Finds |
| --- | --- | --- |
| The store's deferred commits, appends, new directories, gossip above 32 servers | 3,450 confirmed saves through power losses and full disks; 10,000 appends, each once; 850 rounds of racing creates | None. A lead: when another program fills the disk, the deferred commit uses half of the 16 MiB reserve. |
| Transactions in one round trip, admission, watchers | 10,586 recorded calls under faults; none of 3,833 refused writes was saved | Two regressions of [admission](admission.md): a dead server stopped the saves of a slow site, and a pause of a site's servers caused refusals at a light load. |
| Moves, stale saves, tokens, the mount | Upgrades from both earlier builds; tokens after a removal | Six, of which four lost a colleague's work and two were in new code. [bugs/](bugs) has their fixes. |

They reviewed the changed tests. Two notes stand: `damaged_disks.rs` no longer combines a kill with the damage, and the test of `/v1/replicas` now expects access lists instead of a refusal of all but admins.

The first whole CI run shared that machine, at a load average of up to 360. Three tests failed:

| Test | Cause |
| --- | --- |
| `admin_sees_and_undoes_a_mass_change_…` | [A bug of `sync`](bugs/sync-saves-after-reported-pause.md) |
| `min_record_lifetime_collects_metadata`: 229 bytes, with a limit of 200 | Probably the load, since it measures after a fixed 60 s. A rerun gave 123 bytes, and 117 for 6a77c4d9. |
| `passes_after_appends_use_cpu` exceeded its 295 s | Probably the load: 270 s of it are fixed. 2,000 of its appends took 10.7 s, and 11.1 s with 6a77c4d9. |

In the second run, `site_with_the_previous_version_of_a_small_file_receives_only_the_patch` failed: one of 8 servers received a whole file instead of its patch, with the right bytes. It then passed 132 of 132 runs.
With 5 or 6 fleets on 2 cores it failed 2 of 174, and 0 of 177 with 6a77c4d9, so it may be a regression. **The cause is not known.** A late holder's substitute, which gets the whole tree, would fit.

A fourth tester had 23 minutes for the last fixes. In 1 of 7 runs, `recover` left surplus conflict copies. Its two other finds are older, and are open: `webdav_delete_and_put_after_rename.py` and `respelled_database_loses_log.py` in `tests/known_issues/cases`.

In the third run, `pin_with_corrupt_or_deleted_packs_is_incomplete_until_it_is_downloaded_again` failed: its pin was complete with 0 bytes. The test kills the writer just after the save, so the record probably had not reached the laptop when the servers were killed too.
It now also waits until the pin has the file. Nobody else has reviewed that change, and it was not checked whether 6a77c4d9 has the race.

## Overload on one quiet machine

`benchmarks/goals.sh BINARY overload`, with 6 servers on one core and 40 laptops, ran 69917599 and 7a0090e5 alternately for 10 s, three times each.

| New files a second | 69917599 | 7a0090e5 |
| --- | --- | --- |
| 200 | 827, 808 and 889 saved, in 0.3 s at the median. All others got `overloaded`, with a p99 under 0.5 s. | 1,327, 1,205 and 994 saved, in 17 to 23 s. The others timed out. |
| 1,000 | 630, 692 and 828 saved. All others got `overloaded`, with a p99 of 1.6, 0.5 and 0.5 s. | No result within the 75 s for both rows |

The checker reported a violation in each of the six runs of 69917599, and their logs were not kept. Its rule that half of all calls succeed must fail there.
