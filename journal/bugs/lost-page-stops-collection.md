# An index page that all holders had lost stopped their garbage collection

**Found by** the author of the [quarantine](k67-last-copy-discarded.md), as its known cost.

**Symptom.** Those servers freed no space until somebody removed the file and its version expired.

**Cause.** The chunks below an unreadable page look unused, so a sweep releases nothing.

**Fix.** It waits only until all servers have answered, for the retention period, that none has the page. It still spares quarantined objects.

Releasing just the objects of expired trees at once is unsafe: a move or a copy lets them share chunks with any file. A second copy of each page's list of children would about double
the database of a growing file.

**Cost.** If the page becomes readable again after that period, its chunks may be gone.

**Test.** `sweep_waits_for_a_page_that_all_holders_have_lost_only_for_the_retention_period`.
