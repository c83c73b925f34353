# `member remove` did not end the ticket of a name that had never joined

**Found by** model-run independent testing.

**Symptom.** A ticket from 0.1.0 was not in `ticket list`, and `member remove` did not know its name. Only the removal of some other peer ended it.

**Cause.** 0.1.0 recorded no tickets, and a removal resolved only names in the roster.

**Fix.** `member remove` revokes all tickets for any name. If the name has no listed ticket either, it may be a typing error, so the command then fails and removes nobody.
An unrecorded ticket is listed, and can be revoked, from its first use on, because an enrolment has its terms.

**A first version** had acceptors refuse such a ticket by its key. Model-run independent testing showed that the previous release still voted for it, after which the upgraded acceptors could neither decide nor
replace that record, and the roster stopped. Now `ticket revoke` revokes the name, which both releases enforce alike (`unrecorded_ticket_ends_with_its_name_and_not_with_its_key`).

**No fix is possible** for the listing of an unused one: issuing it changed no stored byte, so a drive with it and a drive without it are the same.

**Cost.** One roster record for each mistyped name.

**Tests.** `removal_of_a_name_that_has_never_joined_ends_its_tickets`, `unrecorded_ticket_is_listed_and_can_be_revoked_once_a_peer_has_joined_with_it`.
