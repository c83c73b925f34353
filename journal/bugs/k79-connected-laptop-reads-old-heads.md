# A connected laptop answered from old heads (K79)

**Found by** model-run independent testing of 5faf64b.

| How it showed | Cause | Fix |
| --- | --- | --- |
| At 100 KB/s a laptop listed 1 of 501 files for ever, and `get -r` exited 0. | A page had a fixed timeout of about 1.5 s. After it, the laptop used its stored heads, as if it were offline. | A page may take the read's whole timeout. Meanwhile empty lookups probe the servers, and only their failure allows the stored heads. |
| A laptop that reached all servers got 404 for saved files. | One of its servers was cut off from the others. It still called its heads current, and the first or nearest reply counted. | Each poll shows the server's view of the live servers. A server that sees at most half is ignored while a better one is connected, and otherwise the laptop looks for one. |
| An event stream stayed open and silent. | New sessions waited for a quorum sync from the only continuous one, which was at that server. | That session counts as lost, so the stream ends. |

**Rejected.** Waiting for the polls to fail would have delayed the first offline listing by about 5 s. Smaller pages would not help on a saturated link.

**Cost.** The first listing after a disconnection takes 0.25 s longer. A listing that takes over 0.25 s sends up to 4 small requests a second.

**Not changed.** A lookup of single files keeps its fixed timeout. Until a cut-off server has noticed its state, which takes up to 6 s, it is still believed.

**Tests.** `connected_laptop_waits_for_a_slow_page_and_never_lists_its_stored_heads`, `laptop_ignores_a_server_that_is_cut_off_from_the_other_servers` and
`stream_ends_if_its_only_continuous_server_is_cut_off_from_the_others`. All three fail without the fix.
