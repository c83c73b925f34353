# A moved file was unavailable after its former directory was replaced

**Found by** model-run independent testing. A server that was cut off could not read a file that it held.

**Cause.** A move passes only when the directories above both parts are known. No log names a replaced directory, and only a quorum sync could prove that.

**Fix.** If the search fails, a directory with only deleted parts does not block. Those are absent whether or not a path leads to them.

**Cost.** The first such read waits up to 3 s for the search.

**Test.** `cut_off_holder_reads_a_file_whose_former_directory_was_replaced`.
