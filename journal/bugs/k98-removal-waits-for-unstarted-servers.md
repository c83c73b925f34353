# A removal waited for servers that never started

Found by model-run independent testing.

**Symptom.** With 3 enrolled servers that had never run, the removal of one of them never finished.

**Cause.** With 3 unreachable servers, all holders of a tree may be unreachable, so the survivors' reports were not trusted.

**Fix.** Each server records which others it has seen live. One that every reporter has known since its enrolment and never seen holds nothing, and does not
count. Servers that were enrolled before a reporter's disk existed always count.

**Cost.** None.

**Test.** `removal_does_not_wait_for_servers_that_never_started`.
