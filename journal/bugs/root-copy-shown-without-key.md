# A server showed a volume's root entry that it could not open

Found by the simulator: home seed 1000015320 at 4362c282 broke `ReturnedVersionsAreReadable`.

**Cause.** The server of a locked-out member was still draining at the site of a new home, and got a copy of the root entry. Copies bypass the visibility filter, and with it the check of the key.

**Fix.** `Context::has_manifest_key` decides for both callers: the filter, and `evaluate_file` for a copy. The read fails as it does with a head.

**Options.** The peer could describe the entry from the roster, as a guest does. That would show a locked-out member more than the filter does.

**Cost.** None in messages.

**Test.** `server_without_the_key_of_a_root_entry_does_not_show_its_copy`.
