# A laptop refused a listing with a short timeout just after it had lost its servers

**Found by** model-run independent testing.

**Cause.** Bytes that had arrived just before the call counted as a reply in progress for 5 s, so that a [slow link](k79-slow-listing.md) gets no old listing.

**Fix.** A laptop that has received no byte between the start of the call and its deadline counts as disconnected, and lists its stored heads. One whose link is known to be slow keeps the 5 s.

**Cost.** With a timeout under 5 s, a link that pauses for that long gives the stored listing. It already did if no reply had just arrived.

**Test.** `laptop_that_loses_its_servers_just_after_a_reply_lists_its_stored_heads`.
