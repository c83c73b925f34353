# A slow site without its link hid saved files

**Found by** model-run independent testing, on an unreleased build.

**Symptom.** While a slow site's link was down, a directory that the site had not used was listed as empty, and its files then gave 404.
A pin or `sync` that listed it in that time never got the files, and the pin said `complete`. A resumed laptop kept old versions the same way.

**Cause.** The site's servers had only [deferred heads](../deferred-heads.md). A page without their records counted as current, and fetching them later caused no event.

**Fix.** Deferral is removed. Every server stores every record again, as in 0.1.0.

Failing each read that meets a deferred head would also have been right. But a cut-off site could then not list or read a directory in which anyone
had saved since its last use, not even cached files, which 0.1.0 can. And a recovery from slow sites alone would still have lost files.

**Cost.** An idle slow site with 2 servers receives about 2.7 KB for each save in the drive, instead of about 0.1 KB. A new server there fetches
every record, about 870 bytes each.

**Test.** `slow_sites::isolated_site_lists_and_reads_a_directory_that_it_has_never_used`. The tests of the removed code went with it.
