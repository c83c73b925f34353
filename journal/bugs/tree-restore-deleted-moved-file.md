# A tree restore left a renamed file under neither name

**Found by** two model-run independent testers of 77a53e7.

**Cause.** The deletions ran last, but also after a restore had failed, for example under a colleague's lease. The file's only live copy then went.

**Fix.** A deletion fails while any path of its plan is not restored. Holding back only files with equal content was rejected, since a renamed file may have been edited.

**Test.** `restore_undoes_every_kind_of_change_and_can_be_repeated`. It expected the first, failing run to delete the new files, and now expects the second run to.
