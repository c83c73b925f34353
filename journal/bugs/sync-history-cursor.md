# `sync` built a history cursor that the peer no longer took

**Found by** CI at f064528: three `sync_passes` tests failed with `cursor "1" is not from an earlier page`.

**Cause.** Two fixes met. `sync` began to build a cursor from a version number, and history cursors began to name their directory too.

**Fix.** Both sides call `format_history_cursor`.

**Tests.** Those three, such as `changes_travel_in_both_directions_and_renames_stay_renames`.
