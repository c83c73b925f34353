# Servers that were restored from backups waited for ever

**Found by** model-run independent testing.

**Symptom.** Every `state/` was restored from before a `join`, or whole data directories on 5 of 6 servers. Some shards reported `catching_up` for ever, and no command ended that.

**Cause.** The restart after a backup begins a new generation. The restored acceptors learned from their `roster` file, or from any peer, that its handover was complete,
so each waited to inherit a state that none had.

**Fix.** If two rounds show that no acceptor has the generation's state, one that has an earlier generation's merges the states of all. An empty database has none, so a
drive still never restarts as empty. Not rewriting `roster` at a join would have left every other source of a newer roster.

**Cost.** A shard still waits if none of its acceptors served it at the time of the backups.

**Tests.** `backups_from_an_earlier_generation_restart_the_shard`, `backups_from_an_earlier_generation_wait_for_the_acceptor_with_the_newest_state`.
