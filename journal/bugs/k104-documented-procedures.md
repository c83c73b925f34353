# Documented procedures that failed

Found by model-run independent testing.

**Symptom.** An interrupted `join` could not be repeated. A server's `roster` did not start a laptop that had joined later. A fleet with one server not installed saved
nothing. `cluster up` stopped after a `peer remove`, or while `welcome.txt` was leased.

**Cause.** `join` refused the `config.toml` that it had written. Servers rewrote `roster` only when servers changed. The first start is a cold start, which waited for all
acceptors. `cluster up` waited for a removed peer, and treated its demonstration as a requirement.

**Fix.** A configuration beside an identity, without `roster` or `state/`, counts as an interrupted provisioning. Servers rewrite `roster` for each new peer. A cold start
omits one acceptor that provably never voted ([protocol](../../docs/design/protocol.md#restart)). Omitting two is unsafe: two sets of 3 share one server, and one lost
disk would hide the first from the second. `cluster up` stops removed peers, and only reports a failed demonstration.

**Tests.** `join_in_an_open_directory_can_be_repeated_and_a_server_replaces_its_roster_file`, `cold_start_omits_one_server_that_has_never_started`,
`cold_start_waits_for_a_server_that_only_one_acceptor_remembers`, `local_drive_starts_without_a_removed_peer_and_with_an_unwritable_demonstration_file`.
The test that a cold start waits for the last server now restarts a drive, where it had started a new one.
