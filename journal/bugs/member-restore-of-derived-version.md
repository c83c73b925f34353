# `restore --member` restored encrypted content without listing it

Found by model-run independent testing.

**Symptom.** Ben overwrote a file, ana appended to it or renamed it, and ben overwrote it again. The restore saved ana's version, with ben's first content, and listed nothing.

**Cause.** `read_log` stopped at the first version by another member, also within the period.

**Fix.** It reads the whole period. `report_derived_files` lists a file whose target follows content by the member, unless that target is content from before the period.

**Rejected.** The version from before the period would drop the colleague's work.

**Cost.** The period's remaining records of each changed file.

**Test.** `colleagues_save_between_the_members_saves_is_listed`.
