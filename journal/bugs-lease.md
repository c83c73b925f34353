# Bugs in the commit protocol

Regression tests are in `crates/lease/src/tests`.

| Found by | Bug | Fix | Test |
| --- | --- | --- | --- |
| Appends to one file, 50 abandoned Prepares a second | A Prepare that arrived after its Abandon got a whole turn, and so did each dead proposer. Live commits timed out behind them. | Acceptors remember abandoned ballots, and a ballot waits only while it is resent. | `prepares_that_arrive_after_their_ballots_were_abandoned_get_no_turn`, `fifty_writers_that_die_in_the_queue_do_not_time_out_the_next` |
