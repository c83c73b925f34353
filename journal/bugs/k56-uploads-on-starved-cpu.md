# Concurrent uploads failed on a starved CPU with no spare server

**Found by** model-run independent testing.

**Symptom.** With 4 servers and 6 busy loops on one core, 7 to 32 of 32 uploads of 4 MiB failed after minutes with "more servers are needed", although no server had failed.

**Cause.** A ping that was 1.4 s late counted as a failure, and cancelled every chunk queued for that holder. With no replacement, the chunks were sent again, which added to the load, until
the timeout passed without a stored one.

**Fix.** A late reply raises the ping timeout of transfers by twice its delay, up to 7 s, for 3 s longer than that. While a holder answers that late, a streamed save retries for 60 s more.

**Cost.** Within 10 s of a late reply, such as after a pause, the next failure of that server takes up to 7 s longer to notice.

**Test.** `large_save_finishes_without_a_spare_server_if_all_answer_late`.
