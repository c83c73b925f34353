# A ticket from 0.1.0 survived the removal of its name

**Found by** model-run independent testing.

**Symptom.** Under 0.1.0 a member was removed and invited again. After the upgrade `member remove` printed "removed", and the ticket still worked.

**Cause.** 0.1.0 recorded no tickets, and only a rotation ended them. Removing a name without a member rotates nothing.

**Fix.** That removal also revokes a key derived from the name, and acceptors refuse each unlisted ticket for such a name. The record's format is unchanged.
`ticket list` cannot show those tickets, since only their holders have them. Ending them all at the upgrade would break invitations that are under way.

**Cost.** One roster record, also for the first repetition of a removal.

**Test.** `removal_of_a_name_ends_its_tickets_that_the_roster_does_not_list`.
