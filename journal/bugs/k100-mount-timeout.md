# One `open` waited 100 s for a paused peer

Model-run independent testing found it. The timeout was 10 s.

**Cause.** Each name of the path waited for two timeouts.

**Fix.** The mount records since when its status requests have had no reply. After one timeout, each further request gets 0.6 s.

**Test.** `names_of_one_path_share_the_timeout_of_a_paused_peer`.
