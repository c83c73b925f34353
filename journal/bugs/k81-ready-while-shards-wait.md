# `ready` while saves fail

Found by model-run independent testing.

**Symptom.** Three of 6 servers lost power and two returned. A laptop reported `ready` while 14 of 24 saves failed. And all saves failed once the
first server of a second site had joined, until it started.

**Cause.** Readiness counted live acceptors. A restarted one is live, but votes only after a catch-up, which waited for the third server. Placement
required a copy at a second site as soon as the roster had one.

**Fix.** Where a quorum depends on acceptors whose boot IDs the roster does not name, `status` and the metrics ask those for the shards that they are catching
up on. A quorum read of each shard was not built, because a timeout on a slow link would look like an outage. A settled drive sends no request.
A site counts for placement once one of its servers is live or has been an acceptor of the roster log. A second site that has run and is down still stops saves,
because each save promises a copy there; `low_redundancy` says so beforehand.

**Tests.** `membership_changes/readiness.rs` in `protocol/consensus/tests`, and `second_site_is_required_only_once_a_server_there_has_started`.
