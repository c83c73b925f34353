# Ranges mixed two files across a restart

**Found by** model-run independent testing.

**Cause.** The peer remembered the file of each series of ranges only in memory.

**Fix.** It stores each series, under a keyed hash of its path, before the first reply.

**Cost.** One disk sync for each series, and for the first read of a version over 1 MiB.

**Open.** Another peer cannot know of the series: the second range of an old series and the first of a new one are the same request, and need different files. Refusing every range of a version that a former directory also has would refuse right reads for as long as that directory exists.

**Test.** `ranges_of_one_version_stay_on_their_file_across_a_restart`.

A weaker rule was examined: refuse only a range that does not begin at 0, on a peer without a series, for a day after a directory above was replaced. It still mixes files for a client that reads the end first, or at a peer where
anybody has begun the new file, and it refuses right reads that begin with a seek. It was not built. The request has to name the file, by `file_id` or an etag.
