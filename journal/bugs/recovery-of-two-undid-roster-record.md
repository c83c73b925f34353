# Removing 2 of 4 servers as lost could undo a confirmed membership change

**Found by** model-run independent testing, from the code; reproduced in simulation.

**Symptom.** A server confirmed a change of role and was lost with another before the announcement left. After `peer remove --lost` the change was gone, although that promises no loss.

**Cause.** A survivor had only a vote for that record. Two of 4 cannot complete a vote, so the recovery took its slot.

**Fix.** With an even number of roster acceptors, a change is confirmed only after a quorum has synced the certified record. Adopting the vote instead would need a record without a certificate.

**Cost.** One round trip for each membership change on a drive of 2 or 4 servers.

**Test.** `confirmed_change_survives_the_loss_of_its_writer_and_of_another_of_four_servers`.
