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

## At 0.1 Mbit/s

On a link of 0.1 Mbit/s with a queue of 64 KB, the set still failed (4 of 4 runs of 9eac810). With the shorter intents, 2 of 6 runs failed, and the others took 126 to 167 s.
`RUST_LOG=meshdrive_messages=trace` showed that the link was never the limit. Each failure was one step that was still taken for all 64 parts at once. It filled the queue for 5 s, so
every connection counted as stalled, and the transport failed all requests after 3 s.

The rule: *no step of a large transaction sends one request for each part at once.*

| Step | Burst | Change |
| --- | --- | --- |
| Renewal of receipts that are over 2 s old | 320 requests. 128 had the content again, because the receipts of the 2 spares arrive after the collection has ended. | The same batches as for the intents. A late receipt is recorded. |
| The writer's no-ops that settle the intents, 1 s after the commit | 440 KB, beside the confirmations that the reply needs. The outcome was then unknown. | The servers settle a large transaction, as they do after a crash. |
| Confirmation of the holders before the reply, twice | 192 requests each time | The questions to one holder share a request. |

After the first two changes, 2 of 6 runs still failed, both in the third step. A request that has been sent now also waits longer for a stalled link while all links are delayed.
With all changes, 9 of 9 runs passed, and the 6 timed ones took 132 to 139 s. The last two changes were not run apart.

| Option | Verdict |
| --- | --- |
| A smaller congestion window for urgent messages behind a long queue | Not built. On a LAN an unused window recovers within 100 ms, so the next burst would find it open. |
| Three copies instead of five for a large set | Not built. The receipts in each of the 5 proposals of an intent cost what the two copies do. |
| The first batch's length from the time that the content took | Not built. A set of deletions has no content. |

**Wrong guess:** that the intents were still too many. They took a steady 60 s in every run.
