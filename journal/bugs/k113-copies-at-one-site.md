# A site change or a removal left all copies at one site

Found by model-run testing.

**Symptom.** After `peer set --site`, files had all 3 copies at one site, and `status` was clean. `peer remove` of a server succeeded while the only other server of its site was stopped, with the same result.
The loss of the first site then lost 18 to 34 of 150 files, and 8 or 9 of 12.

**Cause.** A partial pass trusted the last full one if the holders' hosts were unchanged, and ignored their sites. A drain counted only hosts. Repair wants a second site only while a server there is live, which is
right for a pass that is repeated, but not for a decision that is final.

**Fix.**

- The baseline holds only while each counted server has the same host and site. The digest with which `status` compares the servers' reports includes both, so no report under an older roster counts.
- A version that arrives with its holders at one site starts a pass. That covers a save in flight during the change.
- `ServerView::needs_draining_site` holds while live draining servers are the only second site of a version, or the only off-site copy of a home's, and the roster has a server that could replace them. The pass
  counts that as remaining work, for which both a drain and a removal wait.

Waiting only for `repair_delay` was rejected: a timer would then give up the second site. An admin who wants that removes the absent server first, with `--lost`. A server that is itself down holds no removal up.

**Cost.** A site change starts a full pass on the servers that share a version with the moved one. A removal can wait until another server of a second site is back.

**Tests.** `copies_return_to_two_sites_after_a_holder_has_changed_its_site` and `removal_of_the_only_holder_at_a_second_site_waits_for_another_server_there`, each with a mutation.
