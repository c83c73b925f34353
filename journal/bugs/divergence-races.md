# A laptop missed a restore of its servers, or stayed connected after reporting it

**Found by** CI at 9ee9bce: `laptop_with_undone_saves_disconnects_until_its_state_is_replaced` never saw `history_diverged`. Of 16 concurrent repetitions, 4 failed in another
way: a `latest` read succeeded after `status` had reported the problem.

| Failure | Cause, by reading | Fix |
| --- | --- | --- |
| Never reported | After an ordinary restart of the servers, a file's sample awaits its check. A newer record of that file was then not sampled at all. | It is added beside that sample. |
| Still connected | `status` can be the first to find the divergence, while the task that disconnects sleeps for up to 1 s. | `status` disconnects, and syncs that fact, before it reports it. |

**Test.** That test, unchanged. The first failure was seen only once, so its cause is not confirmed.
