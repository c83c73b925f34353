# Repair made no copy, and never used a new site

Found by model-run independent testing.

**Symptom.** No third copy was made after 3 full servers had refused, or while a server asked for copies of expired versions. Files from before a
second site stayed at the first, with a clean `status`.

**Cause.** Repair stopped after 3 refusals, because it could not tell a full target from a missing source, and each pass chose the same 3. It counted
hosts, but not sites.

**Fix.** It asks only for stripes that a live holder has confirmed, so a refusal is the target's fault, and it goes on until no server is left. A
site whose servers all refuse counts as down. For stripes without a known holder it asks all servers, in one request for each page of trees. A
stripe at one site is a deficit while a server of another site is up.

**Cost.** A drive's second site receives one copy of everything, and `status` shows `under_replicated` if it cannot take that.

**Test.** `protocol/blocks/src/repair/tests/copies.rs`.
