# A save to a shard without a quorum ended with an unknown outcome and no cause

**Found by** a case from model-run independent testing, which no longer got through its set-up.

**Symptom.** With 3 of a shard's 5 acceptors down for seconds, a save got `outcome_unknown`. Other refusals said only that too few servers answered, not how many.

**Cause.** A fast proposal left the peer although it knew that no quorum could answer. The restatement of errors for users dropped their counts with their protocol terms.

**Fix.** Without a majority of acceptors that are not suspects, a commit begins with a Prepare, whose failure is a refusal. The restated error keeps the counts.

A laptop takes about 8 s to learn of a crash. A save that it sends before that still has an unknown outcome.

**Cost.** None while a quorum is reachable.

**Tests.** `save_is_refused_without_a_proposal_if_most_acceptors_are_suspects`, `shortage_keeps_its_counts`.
