# `--lost` for a running server, and the last inbound server

Found by model-run independent testing.

**Symptom.** A laptop that had been off removed a running acceptor as lost. Reading the code showed the same for any peer that has just started, and that the only server
with a public address could be retired, which disconnects the sites.

**Cause.** The check used only the local roster and liveness view, which are old or empty after a start. No rule looked at inbound sites.

**Fix.** `--lost` first pulls the roster, and sends a request to each named acceptor. `peer remove` refuses the last inbound server; `member remove` does not, since
it must lock the member out. Cost: `--lost` takes up to 4 s longer.

**Tests.** `acceptor_that_answers_is_not_lost_although_liveness_lacks_it`, `last_server_that_accepts_inbound_connections_cannot_be_retired`.
