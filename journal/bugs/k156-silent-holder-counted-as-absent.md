# A silent holder counted as absent

**Found** by a model-run review of the code.

**How it showed.** A check of content returned a `bool`. The event publisher took a `false` for a timeout only if the check had lasted 2 s. A holder that misses a ping fails after
about 1 s, and a repeated search returns at once. So a version whose holders were only slow counted as unavailable: hints and pins skipped it, and event streams ended after 10 s.

**Invariant.** Content is absent only if every live server has answered.

**Fix.** `Availability::check_contents` returns `Present`, `Absent` or `Unknown`, and only `search_servers` can establish absence. The publisher no longer looks at a clock for it.
Its callers are the visibility filter, where `Unknown` blocks a read as before, and the listing of replicas, which has the answers of all servers already.
The simulator's checker now excuses a skipped event only if the content was `Absent`.

**Other option.** Counting only the silence of the record's holders would end fewer waits late, but repair may have moved the content to any server.

**Cost.** If a superseded version is really lost while some live server is silent, its successor's event waits up to 60 s instead of 10.

**Tests.** `content_is_absent_only_if_every_live_server_has_answered` in the simulator, and `silent_holder_ends_no_event_stream` in `protocol/metadata`.
