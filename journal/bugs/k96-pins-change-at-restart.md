# Confirmed pins vanished at a restart, and removed ones returned

**Found by** model-run independent testing.

**Symptom.** Concurrent calls confirmed 359 pins, and 103 were gone after a restart. A pin made during its own removal was lost, and a removal whose client disconnected came back.

**Cause.** Additions and removals changed the memory and the database in separate steps, with waits between them. A start read only 256 rows.

**Fix.** Each change runs under one lock, in a task that a disconnect does not cancel. The stored rows decide the limit and the existence of a pin, and a start reads all of them.

**Cost.** Concurrent changes each wait for their own sync.

**Tests.** `concurrent_pins_respect_the_limit_and_survive_a_restart` and `concurrent_or_cancelled_removal_leaves_the_same_pins_before_and_after_a_restart` in the simulator.
