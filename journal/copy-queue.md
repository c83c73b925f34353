# Repair's copy queue

With a retention of 20 s and large files, a fault run's removal of a server did not finish in 300 s. The cause was found
by reading the code beside the logs. Only 4 striped copies ran at once, a copy of a tree that had expired elsewhere took
its whole timeout, each of up to 12 holders queued the same copy in every pass, and requests stayed queued after their
senders had timed out. Copies of the newest versions waited behind all of those.

Equal requests now share one copy, a superseded tree's failure answers requests for 60 s, and superseded trees get at most
half of the permits. A request leaves the queue at its sender's timeout, and 16 striped trees of up to 64 chunks run at
once. `failing_copies_of_superseded_trees_run_once_and_delay_no_newest_version` is the regression test.

## Concurrency by bytes

That fix halved the concurrency for superseded trees, which are about 90% of a fault run's. On `field` a wiped server then
refilled at 200 to 300 trees a second, or 1 MB/s, on a mostly idle machine, and one removal took 278 s of its 300 s. A copy waits
for one WAN round trip for each level of its tree, and the permits assumed chunks of 1 MiB.

Permits now follow the drive's chunk size, and senders request 4 times as many copies at once. Raising the concurrency for
every chunk size was not built: with 1 MiB chunks the old bound already fills a link, and more would queue in front of reads.

This change was not timed alone, and the diagnosis was incomplete: the sources' bound of 8 replies also allowed only about 1 MB/s
([bugs/early-swarm.md](bugs/early-swarm.md)).
