# A move named a holder that had lost its disk

**Found by** model-run independent testing. A slow laptop moved a file into a pinned path, and a holder was wiped during the pin's download.

**Cause.** A move or file set verified its holders only before that download. A single write also did so after it.

**Fix.** Transactions verify them again after the download. It costs a round trip only if the receipts have become old.

**Test.** `move_names_no_holder_that_crashed_while_a_pin_downloaded_the_file`.
