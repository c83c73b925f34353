# A pin served a file again after a lease or a 404

**Found by** model-run independent testing, of the [fix for replaced directories](k94-pin-unreadable-after-move.md). No release had this bug.

**Symptom.** A client leased a file of the new directory, or got 404 for a moved, deleted or withdrawn file. Offline, it then got the old content.

**Cause.** Only delivered content and saves ended a fallback.

**Fix.** A lease ends a previous tree. A `GET` that gives 404 ends the fallback of that name, and so does any read that shows its deletion. Otherwise a listing or a description ends none, as for a single file: a pin would otherwise fail offline for anyone who has looked at it.

**Cost.** After such a 404, a moved file is unavailable offline until the pin has it under its new name.

**Tests.** `previous_tree_ends_when_a_client_leases_a_file_of_the_new_one`, the two `file_whose_` tests.
