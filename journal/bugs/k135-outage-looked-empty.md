# In an outage, searches omitted confirmed saves and reported success

**Found by** model-run independent testing.

**How it showed.** While a home was cut off, `find`, `conflicts`, `log -r` and `/v1/changes` omitted its saves and succeeded, as did `get -r` of the home and `find /` at its site. The page showed "0 results", "0 changes" or
"This directory is empty", also beside its own saved uploads. It called an upload whose reply was lost "cancelled".

**Cause.** If no catalog answered, a walk of `local` reads stood in for it, and those succeed with whatever the peer has. The page ignored `omitted_volumes` of changes, and kept its last listing without a reply.

**Fix.** A walk gives the catalog's guarantee or fails: `build_walk_options` makes it read at a quorum, unless the caller has asked for `offline`. It is applied inside `walk_names`, `walk_changes` and `list_conflicts`, which every command and route uses.
`get -r` checked only the top directories of the whole drive for an outage, and now checks its own root too. Its default is still a `local` read, which may lag.
On the page, all three views call `queryTree`, whose result names what it omits, also after its fallback to `offline`. Only a current listing is called empty, and a saved upload discards an empty one.
Each way to end an upload goes through `#stopUpload`, which says "perhaps saved" if a save's outcome is unknown.

**Options.** A local walk that names the homes which `status` shows as cut off would keep more results, but it is wrong for the seconds before a peer notices an outage, and on a peer that is only behind.

**Cost.** One quorum round trip for each directory of a walk, 32 at once, and for each history, 128 at once, also with `--at`. `get -r` asks its own peer for the status. Without a quorum these commands need `--consistency offline`, as does a search of `/` at a cut-off site.

**A regression.** `find` and `conflicts` then failed for a complete pin at a cut-off site, which exists for that outage. `select_search_options` now searches such a pin outside the homes
as `ls -r` and `get -r` read it, with a diagnostic and exit code 0. That result can lack saves of other sites. The API, the root and homes keep the rule (`fixed/find_fails_for_pin_at_cut_off_site.py`).
Model-run testing then found that a laptop which reaches no server is not `cut_off`. The problem `no_quorum` now counts too (`fixed/find_fails_for_pin_on_offline_laptop.py`).

**Test.** `frontends/http/web/tests/outages.test.js`, where a proxy stands for the paused or killed peer and the stopped home, and `searches_fail_instead_of_omitting_the_saves_of_a_cut_off_home` in `tests/cli/volume_trees.rs`.
