# Twelve waiting saves blocked every large save of their peer

**Found by** model-run independent testing.

**Symptom.** While 12 saves of 5 MB waited for a shard without a quorum, a save of 2 MB to another shard took 56 s, with a `timeout_ms` of 3,000. Offline, 96 such saves failed in groups of 12, the last after 24 s.

**Cause.** A save kept the reservation for its body through the resolution of its path, its early check and its commit.

**Fix.** In those waits it checks every 0.5 s whether that share is exhausted and its shard, or during the resolution the root directory's, has no live quorum. It then reserves only the chunk that it still buffers, in the share of inline uploads, for which nobody waits. The two cases take 0.2 s and 6.5 s.

| Other option | Why not |
| --- | --- |
| The same for any long wait (built first) | Model-run independent testing found that it started more saves than a slow uplink carries, so that up to half of 100 saves of 1 MB failed. |
| Dropping the reservation | 1,024 waiting saves would keep 1 GiB outside the budget. |
| A deadline for the reservation | It would fail saves that wait behind others which make progress. |

**Cost.** While such saves fill that share, saves of 1 to 4 MiB are streamed. The budget is unchanged.

**Tests.** `large_saves_that_wait_for_a_shard_without_a_quorum_do_not_exhaust_the_memory_budget`, `waiting_saves_give_up_an_exhausted_share_only_without_a_quorum`.

**Open.** About 100 waiting saves of 1 MiB or more fill both shares. `many_offline_saves_exceed_timeout.py` shows that.
By reading, a save also keeps its reservation while it resolves a path through another directory whose shard has no quorum.

**Slow uplinks.** Of 100 concurrent saves of 1 MB at 8 Mbit/s, in 3 runs each side by side on a busy machine, these failed: 48, 0 and 0 on 9eac810; 36, 99 and 1 with the first rule; 0, 78 and 0 with the present one.
The failures that remain are probably the known issue of saturated uplinks. Three runs do not show that the rates are equal.

**Also open.** A shard that waits after a cold start has live acceptors, so its saves keep their memory (`saves_block_others_while_shard_waits_after_cold_start.py`).

## The rule that replaced this fix

Liveness is no answer from a shard, so the fix above and both open cases went. A save now holds nothing for which others wait while it waits for a shard.

| Resource | Rule |
| --- | --- |
| The first chunk | It is read early only if a share without a queue has room, and otherwise after the path is resolved and the head looked up. |
| The body's share | It passes to the upload, which frees it with the receipts. A later attempt reads the objects from the store. |
| A permit of the window of saves | It is given up when no quorum of the shard has answered for 1.5 s. At most 64 saves then try that shard. |

A wait for memory ends one timeout after the last progress of any upload of the peer. That answers the objection to a deadline. The slow uplink, which the reservation limited by accident, has [its own window](../upload-admission.md).

Not built: reserving only after the shards have answered, which costs a lone save its overlap with the lookup, and still blocks others if the shard fails afterwards. Nor a window for each shard: 256 of them would limit nothing.

The last of 400 offline saves now fails after 6.5 s, with a timeout of 6 s. The save beside a waiting shard takes 0.1 s.

**Cost.** Bodies of up to 128 KiB have no reservation, so 1,024 of them add 128 MiB to the budget. Each silent shard is discovered by itself, so saves to many of them can delay another by 1.5 s for each 64.
