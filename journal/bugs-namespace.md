# Bugs that tests found in the namespace and the peer

| Found by | Bug | Fix | Regression test |
| --- | --- | --- | --- |
| Outside checker, 3 of 8 fault runs | A file set sent through two peers with one idempotency key got `precondition_required` for its own version. The second call read the primary log before the first committed, and a secondary log after. Only `stale_version` and `stale_lease` were checked again. | Every refusal first looks for the request in the primary log again. | `file_set_sent_through_two_peers_succeeds_on_both` |
| Growth test | A save just after a promotion got `forbidden` from the peer's stale roster. | A reader asks the roster's quorum before it refuses. | The growth test in `tests/membership` |
| Hot-file benchmark | Appends collapsed under contention. | See [hot-file-appends.md](hot-file-appends.md). | `burst_of_appends_gives_each_its_own_version_and_replicas` |
| Simulator, seed 64812 | A file created in a removed directory stayed unreachable. Only the acceptors at the time of the record's arrival looked for it, and they had the reader role or were replaced. | Every server records the suspicion, and those that may write act on it. | `orphan_is_recovered_when_its_acceptors_cannot_write` |
