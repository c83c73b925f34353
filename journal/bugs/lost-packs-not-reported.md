# `status` did not report files whose packs were gone on all servers

**Found by** model-run independent testing.

**Symptom.** With all packs deleted and the databases intact, files gave 503, and `status` showed only `under_replicated`.

**Cause.** The search for lost files began only after 3 databases were lost.

**Fix.** A pass also counts each newest version with a stripe that neither this server nor any other live holder has. `status` shows that as `content_unavailable`.

**Cost.** None.

**Test.** `status_reports_files_whose_packs_are_gone_on_all_servers`.
