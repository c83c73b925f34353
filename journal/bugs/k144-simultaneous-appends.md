# K144: simultaneous appends of many laptops end as `outcome_unknown`

**Found by** model-run load tests. Of 600 laptops that appended to one file at once, 486 got `outcome_unknown` after 10 s, while the machines were 14% busy.

**Cause.** No writer can see a crowd, so each first competed directly for 6 *estimated* round trips, with up to 4 fast attempts that each sent the content to 5 acceptors. Batches then had 64 appends
and took 3 round trips. An author replaced a batcher that had saved none of its *own* appends for a third of the timeout, so two servers batched the same appends.

**Fix.** The acceptors, which see all appenders, refuse forwardable appends at a contended log in the first round trip (`acceptor/contention.rs`). Its callers are `handle_fast_accept`, `handle_prepare` and the
wait for an exclusive period. Only an append's first attempt can be refused, so one that the batcher declines always gets its turn. A batch has 128 appends, and its paths are read beside its Prepare.
Before an author replaces a batcher, it asks whether its append is queued and when that queue last saved a batch. [hot-file-appends.md](../hot-file-appends.md#crowds) has the options and each change's gain.

**Cost.** One byte in each Prepare, and a table of at most 256 logs for each shard. A lone append sends the same messages. Each author receives a record of up to 40 KB instead of 20.

**Tests.** In `testing/sim/src/scenarios/busy_file.rs`: `simultaneous_appends_*`, and the busiest file with slow machines, which was an expected failure.
`author_keeps_a_batcher_that_saves_the_appends_of_others` is in `append_batcher/queue_tests.rs`.
