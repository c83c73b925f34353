# K156: one stale append fails its whole batch

**Found by** a model's review of the code.

**Cause.** The batcher checked the union of all authors' links, and the oldest of their departures. After any error it declined the whole batch, and up to 64 authors competed for the hot log.
Queued appends had no deadline, so a batcher worked through up to 4,096 whose authors had left. A full queue declined too, which sent the excess to the log.

**Invariant.** What concerns one append affects only that append, and no error of a batcher sends a crowd to the log.

**Fix.** `BatchBuilder::build_draft` checks the links and the departure of each append beside its delegation, and omits those that fail. An error of the whole batch, such as a missing file or an old key,
declines one append, whose author repairs the cause. The number doubles after each further failure. A lease still declines all, since their refusals take no turn.
A request carries its author's remaining time, after which the batcher drops it. A full queue makes the author wait and send again.

**Rejected.** Declining all appends and letting the acceptors refuse the crowd again: nobody would then create a missing file.

**Cost.** A batch with a stale append builds its contents twice, which takes one more round trip.

**Tests.** `append_batcher/queue_tests.rs`, and `simultaneous_appends_to_a_missing_file_are_batched_after_its_creation`. The departure's check is the commit's own, moved; no test has a stale departure in a batch.
