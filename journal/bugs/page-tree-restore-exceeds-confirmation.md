# A tree restore on the web page changed files that its question had not named

Found by model-run independent testing of 7e1bf71.

**Symptom.** While the question was open, a colleague created one file and edited another. The restore deleted the first and reverted the second.

**Cause.** The request after the confirmation makes a new plan.

**Fix.** After each confirmation the page makes the plan again, and asks again if it has other changes. Saves after the start of the restore itself are refused by the peer.
A save between those two requests can still be reverted; it stays in the history.

**Cost.** One more comparison of the tree.

**Test.** The last test of `history.test.js`.
