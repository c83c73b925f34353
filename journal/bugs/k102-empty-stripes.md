# A file needed servers that held none of its chunks

Found by model-run independent testing.

**Symptom.** A short striped file gave 503 although all copies of all chunks were reachable.

**Cause.** A version counted as available only with a live holder for each of the 64 stripes, also the empty ones.

**Fix.** A confirmation also names the stripes without chunks. They are kept apart from the holder's share, so that an append does not assign them to it.

**Cost.** A confirmation of a striped tree reads index pages until it has seen every stripe.

**Test.** `tree_is_available_without_the_holders_of_its_empty_stripes`.
