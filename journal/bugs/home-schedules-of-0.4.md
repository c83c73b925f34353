# Four simulated home schedules failed

Found by the simulator, at 6a77c4d9. They had three causes, and a fifth seed showed a fourth. Each fix was switched on alone, so that the schedule stayed the same, and its seeds then passed.

| Seeds | Cause | Fix | Test |
| --- | --- | --- | --- |
| 1000064604, 1000101382 | A gateway fetched for a laptop, and its request was lost in an outage. Only readers had a timeout, so it kept its claim on the objects for 120 s. Every copy that repair began meanwhile joined that claim and failed. | `attempt_fetch`, which makes every claim, ends when it has stalled for its timeout, or 10 s if that is shorter. | `unanswered_fetch_for_a_laptop_does_not_block_later_reads_of_its_gateway` |
| 1000137642 | A home moved just after a new epoch. Only participants could enter that while it had inherited votes. The new generation had no participant, and only it could complete the votes. The home stayed down. | An acceptor of a later generation copies the votes too. The lookup of a replaced head already waits for such votes. | `home_that_moves_before_its_inherited_votes_are_completed_saves_at_the_new_site` |
| 1000127467 | A delayed registration of an earlier process replaced the current boot ID. | An acceptor stores a changed ID at once, and then verifies it with the server. | `late_registration_of_an_earlier_process_does_not_replace_the_current_boot_id` |
| 1000000409, after those fixes | A server started during a partition. It was ready and cut off again before its lost registration had timed out after 4 s. | A pending registration is repeated when the roster advances, and when the catch-up ends. | `acceptor_whose_first_registration_is_lost_registers_when_the_roster_advances` |

**Options.** A stalled fetch that has joined a claim could ask the sources itself, but each waiting reader would then add a request to a slow link. The start times could order the registrations, but a wrong clock would then keep an old one for good.

**Remaining.** A server that is cut off within 50 ms after its catch-up, with all earlier registrations lost, still needs a second catch-up.

**Cost.** Up to 5 requests for the boot ID at each restart of a server.
