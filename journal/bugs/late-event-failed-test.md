# A late event failed the test of a prefix that another directory takes

**Symptom.** `events_follow_the_prefix_when_another_directory_takes_its_path` got an event of `top/watched/first`, version 1, in place of the next save's.

**Cause.** The test was wrong. It saved `new/watched/first`, subscribed, and moved `new` to `top`. A peer that publishes this version only after the move must report it: it cannot tell it from a
save that has overtaken the move, and `stream_does_not_omit_a_version_whose_directory_had_entered_its_prefix` requires that. The test had skipped that path until a74e37ed, which
fixed another race in it.

**Fix.** The test accepts that one version, by path and etag, once. Before a74e37ed it had accepted any number of versions of that path.

| 10 runs at once on 4 cores, debug build | Runs | Failed | Had the late event |
| --- | --- | --- | --- |
| Before | 40 | 17 | 17 |
| After | 120 | 0 | 43 |

Without the limit to 4 cores, 150 runs of the old test passed, at a load of 45 on 32 cores.
