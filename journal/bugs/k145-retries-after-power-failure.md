# After a power failure, every server retried every unsettled intent

**Found by** model-run testing at full size (K145).

**Symptom.** 120 servers were ready about 90 s after a power failure, and reported `under_replicated` meanwhile. With 24 servers and 60 recent saves in new directories, the waiting servers sent 4 times their usual requests.

**Cause.** Three background tasks retried slots of shards that had no quorum yet: the settlement of intents on every server, the completion of undecided votes, and the repair pass, which waited for a timeout on each such file.
The status meanwhile showed the count of a pass that had run while servers were down.

**Fix.** No background task asks a shard on which its own server is catching up, since a catch-up ends as soon as the shard has a quorum. Only a log's acceptors settle its intents, one after another, and a pass skips a shard
after one failure. A pass's count is withheld once a server that it lacked has returned; the status says `checking_replicas` until the next one.

**Wrong guess.** The settlement was taken for the only cause. These are the requests of 18 of 24 simulated servers during 20 s:

| Build | Requests |
| --- | --- |
| No recent saves | 17,123 |
| 60 saves; only the settlement is fixed | 44,475 |
| 60 saves; all three tasks are fixed | 19,497 |

On 24 real servers the waiting ones now send 1,414 requests a second, beside 1,314 without recent saves; it was over 5,300.

In each simulated run all were ready 1.9 s after the last start. The simulator's processors had no limit there, so it does not show whether 120 real servers are ready in 20 s.

**Cost.** An intent stays unsettled while none of its acceptors has caught up, when nobody could settle it anyway.

**Test.** `unsettled_intents_add_few_requests_while_restarted_servers_wait`. The withheld count has no test of its own.
