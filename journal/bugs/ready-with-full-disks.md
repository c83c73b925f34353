# `ready` while every save fails for lack of space

Found by model-run independent testing.

**Symptom.** With the disks of 4 of 6 servers full, a laptop reported `ready`, and each of its saves got 507.

**Cause.** Readiness counted live servers, whatever their disks could take.

**Fix.** `status` already surveys the servers' disks. It now repeats its count of possible holders without the full ones, and reports `no_space` instead of `ready`
if too few remain. `rm`, `put`, `sync`, `cluster up` and the web page used `ready` to tell an outage from other errors, and treat `no_space` as before, because reads and deletions work.

The mount's check before a deferred save waited for `ready`, so on a full drive each such `close` then took 10 s and gave `EIO`. Model-run independent testing found that. It now gives `ENOSPC` at once.

**Cost.** `meshdrive status` exits with 5 on a full drive. The metric `meshdrive_ready` at first stayed 1, because it waits for no other peer. It now uses the same function with the last survey's result,
and each scrape begins a survey in the background. So it lags by one scrape (`fixed/ready_metric_ignores_full_disks.py`).

At [2,400 peers](../where-the-time-goes.md#both-builds-on-the-same-machines), one scrape of all then cost about 100,000 requests. So only a server's scrape begins a survey, at 119 requests. A laptop's metric follows its last `status`.
That limit has no test, and was not measured again.

**Test.** `peer_is_ready_only_while_three_other_servers_have_space`, `close_of_a_redirected_file_on_a_full_drive_reports_no_space`.
