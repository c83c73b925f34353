# A repeated removal removed a replacement

**Found by** model-run independent testing.

**Symptom.** `peer remove NAME`, repeated after a replacement had joined under that name, removed it. So did the keyed retry of a removal of 2 of 4 servers, and of one that had found nobody.

**Cause.** The command sent no key. A recovery's record had a random request ID, and a removal that found nobody committed no record.

**Fix.** Every keyed removal commits a record under its key. The command keeps a key for each name in `removals.sqlite` until `peer list` has shown a later bearer. A repetition that
spares one exits with 1, because the admin may have meant it. Refusing every name that has had two bearers would delay the removal of a stolen laptop years later.

**Cost.** To remove a replacement, the user who removed its predecessor runs `peer list` first. Another user's command still means the newest bearer.

**Tests.** `repeated_peer_remove_spares_a_replacement_until_the_peers_were_listed`, `keyed_removal_of_two_of_four_servers_spares_a_replacement`,
`keyed_removal_that_found_nobody_spares_a_later_bearer_of_the_name`.
