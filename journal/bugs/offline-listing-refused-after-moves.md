# An offline laptop refused a listing after ordinary moves

Found by model-run independent testing of e9fcda0. It was a regression of c549335.

**Symptom.** A colleague moved a file away, saved another under its name and moved that too. A laptop that had listed the directory then got 503 for it while offline.

**Cause.** A listing with a move that has arrived in part is refused, so that no file has two names. A laptop stores only some parts of a move as a matter of course.

**Fix.** A laptop without a live server lists both names, as an `offline` read does. A server that is cut off still refuses, which the README lists.

**Test.** `laptop_without_servers_lists_a_directory_with_a_partial_move`.
