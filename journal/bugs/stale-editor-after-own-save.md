# An editor that stayed open after its save replaced a colleague's large or compressed file

Model-run independent testing found it. Another program had read the colleague's version, and there was no conflict copy.

**Cause.** The program's own last version was presumed not to be its base, and content that cannot be compared could not show otherwise.

**Fix.** Unless both contents are text of up to 8 MiB, the new content must show the colleague's changes. A refusal was rejected, because a shell rightly overwrites a file that `cat` has read.

**Cost.** A process that overwrites such a file twice without reading it leaves a copy of a colleague's version in between.

**Test.** `editor_that_stays_open_after_its_save_leaves_a_conflict_copy_of_content_that_cannot_be_compared`.
