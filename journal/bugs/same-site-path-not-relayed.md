# Two servers of one site did not relay around a broken LAN

**Found by** model-run independent testing.

**Symptom.** With the path between the two servers of a site down, neither could save on a drive of 4.

**Cause.** Only servers of the same site were relays to a server of that site.

**Fix.** Once the first dial has failed, or the link has stalled for 3 s, relay servers at other sites follow those.

**Cost.** Requests to a dead server of the same site now also try the site's link, as those to any other dead server do.

**Test.** `servers_of_one_site_without_a_direct_path_use_a_relay_at_another_site`.
