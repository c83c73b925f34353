# A pin showed a replaced directory after the new one was listed

**Found by** model-run independent testing, of the [fix for replaced directories](k94-pin-unreadable-after-move.md).

**Symptom.** A colleague swapped a pinned directory. A client listed the new one, or got its `HEAD`, its description or a 404 in it. Offline, it then got the old tree.

**Cause.** Only delivered content, saves and leases ended a previous tree.

**Fix.** A reply about a path at, above or below a pin either comes from the previous tree or ends it. That covers listings of the parent, histories, events and refused writes.
So that browsing offline does not end it, the tree also answers `local` reads, the directories above the pin, and its entry in its parent's listing.
It lists as unavailable the names that a client had seen and the pin lacked. A pin that lags by two swaps keeps no tree of the directory in between, unless no client has looked.

Independent testing of that fix found that a read of the past, and an offline history, ended the tree. The first now does so only if it returns the new directory, and the second is refused.

**Rejected.** Ending the tree name by name mixes two directories in one. Answering a connected peer from it would show names that no longer open, with no bound in time.

**Cost.** After a client has looked at the new directory while a server was reachable, or seemed so, its files are unavailable offline until they are downloaded.

**Tests.** `previous_tree_ends_when_a_reply_shows_the_new_one`, `offline_listings_above_a_previous_tree_agree_with_it`, `previous_tree_lists_a_file_that_was_listed_but_not_downloaded`.
The `swaps` workload checks that pinned reads keep their order.
