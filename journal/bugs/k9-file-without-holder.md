# A file without any holder was not in `status`

Found by model-run independent testing.

**Symptom.** After all holders of a file had lost their disks, `status` was clean.

**Cause.** Only a tree's holders count its replicas.

**Fix.** Each server keeps a checkpoint of every other disk. When 3 of those are gone, it asks for the newest version of each file in its shards, and
`status` shows `content_unavailable` while one is missing. A search after every restart was rejected by reasoning: it is linear in the files.

**Cost.** One search of a server's shards after every third server that is wiped, removed or overdue. Superseded versions are not searched.

**Test.** `file_whose_holders_have_all_lost_their_disks_is_reported_until_it_is_replaced`.
