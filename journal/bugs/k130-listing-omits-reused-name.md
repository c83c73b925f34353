# A laptop's listing omitted a saved file for good

**Found by** model-run testing: first on 2,400 peers, then by a differential test of laptops that know only a part of the drive.

**How it showed.** A laptop read a file that had been moved more than 6 times. A colleague then moved another file to one of its former names. The laptop's listings lacked that file, also with `latest`
and after a restart, and `get -r` exited with 0. A read by name healed it, which is why the simulator missed it: its check of convergence reads every file by name.

**Cause.** The summary left a minimum for the former name, marked as a tombstone. `list_held_logs` skipped every such log to save a fetch, also once a later head had arrived. That head needs the other part of its move,
which only a read or listing fetches. So nothing published it.

**The invariant.** A listing tries to publish every stored head of its directory that is newer than the view.

| Option | Result |
| --- | --- |
| Fetch the head for each tombstone minimum | Rejected on paper. A file that is saved by rename from 300 names costs 300 heads again. |
| Delete summaries and minimums | Rejected for the same cost. One condition was wrong, and generated traces found no other fault in them. |
| **Skip a log only while no stored head is above its tombstone** | Chosen. `publish_range` is the only caller, and every listing passes it. |

If that head cannot be published, the tombstone counts like a held entry (`Selection::Deleted`): an `offline` listing omits the name, and a `local` one does if the log was confirmed since the start. Any other fails.

**Cost.** One local read of a head for each tombstone minimum of the directory, and the fetch that was missing.

**Tests.** `listing_has_a_name_that_is_used_again_after_a_summary_has_named_its_tombstone`, and `generated_traces_leave_no_version_withheld`, which lists before it reads by name. Without the fix, the first failed, and so did seed 12 of the second.

**A related timeout (K148)** of `latest` listings just after a file set no longer showed when this work began: `replace_minimum` had fixed it. `latest_listing_succeeds_directly_after_a_file_set` has the steps of its case.
