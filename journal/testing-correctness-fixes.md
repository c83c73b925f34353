# Independent tests of the correctness fixes

All testers were models that had written none of the code. Each `bug-*.md` file has one cause and its fix.

| Build | Part | Finds | Of those, regressions |
| --- | --- | ---: | ---: |
| 77a53e7 | Core; four recorded histories with 49,000 requests | 7 | |
| 77a53e7 | Clients | 19 | |
| 77a53e7 | Operator's tools and the upgrade | 16 | |
| 7fb80f0 | Fixes of the command line and WebDAV | 15 | 9 |
| a8fb97d | Fixes of paths and receipts; 6,397 writes across 243 directory moves had no violation | 8 | 4 |
| f064528 | Fixes of the mount | 8 | 7 |
| f064528 | Fixes of `sync`, and later ones of the command line | 10 | 9 |
| f064528 | Fixes of membership and restores | 7 | 2 |
| f064528 | Fixes of storage and pins | 6 | 5 |

The repairs of the last five rows' finds have had no independent test. The README's known issues list what is open.

## Failures that are not fully explained

| Failure | What is known |
| --- | --- |
| `30-faults.sh` at a8fb97d violated Progress: 210 of 469 writes succeeded. | The load average was over 400, with more than 100 threads waiting for the disk. It passed at f064528, at a load of about 60. |
| Two tests of concurrent appends got `outcome_unknown` at load averages of 100 to 200, and a WebDAV test's append at 350. | With its data in memory, one of them passed 3 of 3 at a load of 420. So stalled syncs are the likely cause. |
| `crossing_directory_moves_form_no_cycle` and `status_names_a_server_and_a_laptop_that_run_twice` each failed once under such load. | No message was kept of the first, which then passed 52 times. The second timed out. |
| Simulator seed 14367 failed `Recovery` on builds after 023a4a3. | Probably the retry of expired content, which 7d86e38 fixes. Later commits changed the schedule, so that is not shown. |

## Tests that a review found weaker

| Test | Change |
| --- | --- |
| `close_saves_one_version_and_frees_the_lease` | Its child no longer writes, because such a child now saves a version. That is a known issue. |
| Two tests in `round_trips.rs` | They expect the round trip that confirms a path. |
| `gossip/notices.rs` | It went with deferred heads. Its replacement lacks a restarted laptop's check and a wiped slow server's interrupted first sync. |
| `cold_start_of_256_shards_waits_for_the_last_server…` | It now restarts a drive, so no test limits the messages of a first start. |
| `put_saves_a_database…`, `upload_keeps_its_modification_time`, `directory_whose_only_file…`, `stored_log_or_journal_of_an_older_state_loses_no_commit` | Each has a narrower or easier input than when it was first written. |

## The fixes after 7e1bf71

| Build | Part | Finds | Of those, regressions |
| --- | --- | ---: | ---: |
| 7e1bf71 | Core; 151,000 checked requests under faults, with no lost save | 14 | |
| 7e1bf71 | Clients | 38 | |
| 7e1bf71 | Operator's tools, upgrades and power loss, with no lost save | 15 | |
| 9a3ad99 | Fixes of the mount, WebDAV and the web page | 15 | 13 |
| 9a3ad99 | Fixes of `sync`, the command line, restores and events | 10 | 7 |
| 9a3ad99 | Fixes of membership, storage and pins | 3 | 2 |
| e9fcda0 | Later fixes of the core, and three rolling upgrades | 6 | 4 |
| e9fcda0 | Later fixes of the clients | 13 | 9 |

The repairs after e9fcda0 have had no independent test, beyond reruns of the finds' scripts. Three regressions were kept, because the older bug was worse: a shell that ignores its failed `close`,
conflict copies for blind overwrites and copied logs, and the previous tree of a pin after a listing. The README has them.

| Failure | What is known |
| --- | --- |
| `peers_learn_addresses_visits_and_reachability` at e9fcda0 read a whole file over the WAN, at a load average of 140. | It passed 20 repetitions at loads of 90 to 150. By reading, a visit needs a round trip of at most 10 ms within the test's 8 s, and a read hedges after 15 ms of silence. A starved CPU breaks either. That is not shown. |
| `65-applications.sh` at e9fcda0: `rsync` failed in the new phase that renames its working directory. | `rsync` changes to a path from `getcwd`, as it would on a local disk. That phase now allows failed edits, and still checks that none is lost. |
| `renamed_file_and_directory_keep_their_pinned_version_…` at 244aa7a got 404. | Its first read came while the killed servers still counted as live, and showed the move. Since 22c9cd8 later reads do not go back before that. The test now waits until the laptop is offline, and reads once. That change has had no independent check. |
| `patched_version_survives_the_loss_of_its_writer_and_two_holders` at 244aa7a sent 1,831,176 bytes, over its bound of 1,800,000, at a load average of about 60. | It then passed 20 of 20 runs. Probably one more copy to a spare holder, which a late reply causes. That is not shown, and the bound is unchanged. |
| `append_whose_reply_is_lost_is_retried_and_applied_once` at be73a32 hung for 15 minutes. | Its proxy served only two connections. By reading, the command opened a third, which is now served too. A call waits while the peer answers its probes, and the proxy's second connection served those. Shown with a mock: `append` ends with 7 after 60 s if the peer is silent, and still waits after 100 s if only probes are answered. A peer serves all its connections, and TCP keepalive ends a dead one. `append_to_a_paused_peer_ends_with_an_unknown_outcome` tests the first case. |
| `crossing_directory_moves_form_no_cycle`, again | Both moves succeeded. By reading, one began after the other had ended, which the test did not allow. It now checks the files in every outcome. |
| `overwrite_by_several_processes_is_one_version` and `programs_inside_a_directory_…_on_the_same_mount`, once each under load | By reading, a launcher's slow `close`, and a lease that was released in the background. Both rules have changed since. |
| `events_follow_the_prefix_when_another_directory_takes_its_path`, once | a19091a ended a stream for a reordering of milliseconds. Fixed in d1fc3a1. |
| `lock_of_a_directory_…_without_ptrace`, earlier | Reading `/proc/locks` took 1.2 to 1.7 s at a load of 100, near a timeout of 2 s that has since been removed. |

`close_saves_one_version_and_frees_the_lease`, `put_saves_a_database…`, `upload_keeps_its_modification_time` and `stored_log_or_journal_of_an_older_state_loses_no_commit` have their first inputs again,
and a test limits the messages of a first start again.

The reviews found these tests weaker, each after a rule was undone: `older_copy_that_an_editor_has_replaced_is_refused` and `stale_creation_after_a_saved_removal_leaves_a_copy` lost an input that is
now a known issue, and `move_into_itself_through_an_old_path_is_refused` ends before the check that it is named for.

## The fixes after d17f4ca

| Build | Part | Finds | Of those, regressions of the tested fixes |
| --- | --- | ---: | ---: |
| d17f4ca | Core; 138,000 checked requests under 75 faults, with no lost version | 7 | |
| d17f4ca | Clients | 12 | |
| d17f4ca | Operator's tools | 5 | |
| 9133ec1 | Fixes of WebDAV, `restore` and `put` | 8 | 8 |
| 9133ec1 | Fixes of membership, pins and tree requests | 6 | 4 |
| ea4ee39 | Fixes of the mount | 9 | 9 |
| ba25954 | Fixes of storage and the network | 3 | 2 |
| e47add5 | Repairs of the clients | 8 | 5 |
| e47add5 | Fixes of restores and recovery | 5 | 2 |
| 6c06ae3 | The later repairs, for under 10 minutes | 2 | 1 |
| dc71fdc | The repair of that regression, for 3 minutes | 2 | 2 |

The repair of the last two regressions has had no independent test. The regressions that remain are in the README or the [leads](open-leads.md): needless conflict copies, and a refused range of rclone.

| Test that a review found weaker | State |
| --- | --- |
| The rename phase of the applications test | Stricter than at d17f4ca. `rsync` may still fail until 2 s after a rename, which is over 70% of the phase; e9fcda0 allowed no such failure. |
| `rotations_and_backups_are_not_stale_…` | It expects a conflict copy where it expected `ESTALE`, which was a bug. Refusals of an open editor and of a shapefile have their own tests. |
| `file_whose_read_has_found_nothing_does_not_return_offline` | Its case that required the previous tree after a 404 in the new one now forbids it. |
| `patched_version_survives_…` | Its first version may have a sixth copy, which a hedge sends: 10 of 18 runs with servers paused for 60 ms. The patches keep their bound. A review calls it slightly looser: the total may be 2.13 MB instead of 1.8 MB, and it does not check that the sixth copy was a hedge. |
| `renamed_file_and_directory_keep_…` | The read just after the outage is now an expected failure, in `pinned_file_is_unreadable_after_move.py`. |
| `copy_by_a_user_who_has_only_saved_…`, the slow `rsync` of a shapefile | Each lost an input with a fix that was undone. Those inputs are expected failures. |
| `interrupted_redirection_leaves_the_saved_version` | Its forked `perl` was a worker, whose death must not count. A subshell is a new input. The first form of that input failed, because a subshell of `bash` exits with 0 if `kill` is its last command. |

The failure of `nat::peers_learn_addresses_…` was a product bug: a laptop did not notice a move to a site under 10 ms away.

## The fixes after 9eac810

| Build | Part | Finds | Of those, regressions of the tested fixes |
| --- | --- | ---: | ---: |
| 9eac810 | Core; 119,000 checked requests under 120 faults, with no lost version | 13 | |
| 9eac810 | Clients | 17 | |
| 9eac810 | Operator's tools | 7 | |
| e7f0ef7 | Fixes of the mount | 9 | 8 |
| e7f0ef7 | Fixes of storage and leases | 4 | 4 |
| e7f0ef7 | Fixes of `sync`, `get` and `restore` | 6 | 3 |
| 3cbe5a9 | Fixes of consensus after restores; 95,000 checked requests | 4 | 1 |
| 17d3575 | Fixes of tree requests, pins and listings | 8 | 2 |
| 408cfc8 | Repairs of the mount, for 27 minutes | 9 | 4 |
| 408cfc8 | Repairs of `sync`, `get` and saves | 8 | 5 |
| c3a3c44 | The refusal of undone records; 111,000 checked requests under 106 faults, with no violation | 1 | 1 |
| 431ba9f | The last repairs | 5 | 2 |

The later condition in `has_all_row_changes`, which returns one more case to the comparison of pages, has had only a rerun of its find.

| Test | State |
| --- | --- |
| `patched_version_survives_…` | Its bound is 1.8 MB again, and 2.1 MB only if the writer has counted a late receipt. A review notes that a fault which hedged every save would pass it. |
| The rule that each peer makes progress | It no longer counts a 404. |
| `stale_copy_is_refused_or_saved_with_a_conflict_copy` | It timed out once in `restart_mount`. Probably another process's copy of the mount table kept the old mount alive; that is not shown. |
| `second_writer_is_refused_and_sees_the_holder_through_renames` | It failed once, without `getfattr` installed. |
| `file_set_fails_on_slow_uplink.py` | It passed at 0.2 to 0.5 Mbit/s, and now uses 0.1, where it fails. |
| The case `corners/transactions` | A partitioned laptop listed a moving file under two names, one of them unavailable, in 1 of 6 runs at 431ba9f. The case failed in 1 of 5 runs at 9eac810. That is a known issue. |
