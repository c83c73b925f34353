# A file set of 64 files failed on a slow uplink

Found by model-run independent testing.

**Symptom.** At 1 or 2 Mbit/s, `put --atomic` of 64 files of 1,000 bytes failed after 16 s, often with "you are offline".

**Cause.** Each of the 63 intents names all other parts and goes to 5 acceptors, and all were proposed at once. With their resends they queued for longer than a commit's timeout.
They also overtook the content that their votes needed, so servers filled their slots, which aborted the attempt.

| Option | Result at an `upload_limit` of 100 kB/s |
| --- | --- |
| Batches of 8 or 4 | Failed in 7 of 7 runs |
| Batches of 2 or 1 | Passed, but costs up to 63 round trips on any link |
| The content first, and then batches of about 1 s that begin with 2 intents (chosen) | Passed in 6 of 6 runs, and at 50 kB/s |
| A shorter intent | Not built: it changes a signed format |

**Cost.** A set of more than 13 files takes up to 6 more round trips, and more where a round trip takes over 500 ms. Model-run independent testing measured 157 s instead of 83 s at a round trip of 1.2 s. Smaller sets and moves are unchanged.

**Test.** `file_set_whose_records_take_longer_than_the_timeout_is_saved`.

**Open.** On a link of 0.1 Mbit/s that drops packets, the set still fails (4 of 4 runs of 9eac810), although a set of 2 files is saved. `file_set_on_slow_uplink.py` shows that. The shorter intents of 0.3.0 let some runs pass, in about 3 minutes, but 4 of the last 5 failed.
Its first rate of 0.5 Mbit/s fails on d17f4ca (2 of 2) and passes on 9eac810 (5 of 5, in about 50 s). So do 0.4, 0.3 and 0.2 Mbit/s, in one run each, the last in 150 s.
