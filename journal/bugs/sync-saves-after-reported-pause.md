# `sync` went on saving after it had reported a pause

**Found by** CI on a saturated machine. `admin_sees_and_undoes_a_mass_change_and_the_laptop_saves_no_copies` failed once: the admin's restore was refused for 6 of 240 files, which the paused laptop had overwritten after the restore's listing.

**Cause.** A mass change holds the jobs of later plans. Those that were queued or running when the limit was reached went on, while the status already said "paused". Nothing was lost, but the restore had to be repeated.

**Options.** Cancelling the queued jobs leaves the running ones, so the race would stay. A wait in the test would hide what an admin also meets.

**Fix.** The status reports the pause only when no held change has a job left. Until then the files are pending.

**Cost.** While an outage stalls such a job, no pause is reported; a tester saw 40 s. The changes are held all the same.

**Test.** That test, unchanged. It needs a slow drive to fail, so there is no deterministic test.
