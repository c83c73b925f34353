# An upload that spanned the move of its home stayed at the old site

Found by model-run testing.

**Symptom.** `volume set --wait` returned during an upload, which then succeeded with all copies at the old site. Those servers were turned off, as the docs allow, and the file gave 503.

**Cause.** The holders were chosen when the upload began. Any 3 hosts were enough for a save in a home, and the check before its reply asked only whether they still had their shares.

**Rule.** Under the roster at the time of its reply, each stripe of a save in a home is on 2 hosts outside the home's *former sites*: those that have had its acceptors, and have none in the newest generation.
A writer knows the generation in which it commits, so no clock or liveness is involved. `policy/former_homes.rs` has the rule. `Planner` applies it to every choice of holders (receipts, streams, deltas, moves, repair), and
`verify_receipts` before every reply, which otherwise collects new receipts.

| Option | Verdict |
| --- | --- |
| `--wait` voids the receipts in flight, as a drain does | An upload that has no receipts yet gets them from the old site afterwards. So does each later append or move of an old file, whose record names the old holders. |
| Every save needs copies at the home | A `cp` into a home behind a slow link would wait for the whole transfer. |
| 3 hosts outside the former sites | Each save from the old site would wait for a fourth receipt, and one slow server of a small home would stop it. |
| **2 hosts outside them** | Chosen. The commit needs 3 such hosts anyway, of which one may be the writer's. Repair adds the third copy. |

**Cost.** None in a home that has never moved. A save that spans the move waits until the new site has fetched it. A copy into the home from holders at a former site waits likewise.

**Test.** `save_that_spans_the_move_of_its_home_does_not_rest_on_the_former_site`, with a mutation that removes the rule. It still passes without the check in `verify_receipts` alone, so no test shows that this second check is needed.
