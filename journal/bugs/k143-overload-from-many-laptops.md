# An overload from many laptops collapses the drive

**Found by** model-run testing of 7a0090e5: 40 laptops sent 600 saves a second to 6 servers on one core. 1% were saved, none got `overloaded`, most were told
"you are offline", and saves stayed slow for 71 to 112 s after the load.

**Cause.** Only each writer had a window, of 64 saves at first, and only for small saves. 40 such windows never fill. Late replies then caused resends, classic
rounds, completions by acceptors and reports of suspects, which all added work. A laptop called itself offline as soon as its polls were late.

**Fix.** No write leaves a congested peer without a permit of its site's admission server. The rule is in `Services::run_write`, whose callers are `write_file`,
`write_file_set`, `copy_version`, `set_attributes`, `delete_file`, `move_entry`, `create_directory`, `remove_directory`, `mark_directory` and `acquire_lease`.
[The design's journal](../admission.md) has the options and the figures. A laptop is offline only if, besides, no server has acknowledged a packet for 5 s.

**Cost.** Nothing without congestion. With it, a write has one more round trip to a server of its site, and up to 3 short messages. A real loss of the network is
called "offline" up to 5 s later. The wire protocol has 3 new methods.

**Tests.** `testing/sim/src/scenarios/overload.rs`: the two tests of five times the capacity fail without permits. `laptop_whose_servers_answer_no_poll_is_not_told_that_it_is_offline`
in `io/node`, and `batch_that_takes_many_retry_periods_completes_with_few_refusals` in `frontends/client`, were only run with the fix.
