# Directory swaps in the fault test

The `directories` workload gave each move a new name, so it could not show a call that reached the wrong directory (K71). The `swaps` workload reuses two names.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Which directory a version is in | The prefix of `file_id`, which the product computes | The audit's history that has its etag |
| Which name that directory had | A search over concurrent moves | One mover, which retries until it knows each outcome. The checker replays the moves backward. |

The first form passed on 5faf64b, which has K71: too few calls met a peer that had missed a move. With more moves, and calls right after each, 5faf64b violates PathResolution
(2 appends in 30 s, seed 1, `fibre`), and 7e1bf71 passes. The first form also found a file set that was refused as naming one file twice, in both builds.

A model-run independent review planted wrong answers in a real record, and the first checker passed false 404s, wrong content, stale bases and epochs, and too few replicas. It now judges those.
It still accepts a 404 below a complete pin, and does not ask whether a refusal was justified.
