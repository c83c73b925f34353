# Two fixes that rested on inference

Found by a model's review of the journal.

**A failed rename that kept no edit**, 1 in 288 ([interfaces](early-interfaces.md)). It did not recur. `mount-faults run --only kill,crash-loop --rate 2 --duration 240s --max-fault-duration 3s --seed 60`
had 104 faults and 949 failed renames, and every edit was kept. 22 of those failed with `EIO`, which is the case that was suspected, so the run says little about a rarer race there.
`forgotten_inode_is_resolved_without_the_peer_until_its_absence_is_known` covers the suspected cause.

**The allocation of 436 GB** ([transfer](early-swarm.md#the-allocation-of-436-gb)) cannot be reproduced: it left no backtrace, and the chunk store that it ran on was never finished in that form. The sized allocations
of the crates that the test linked were read again.

| Allocation from decoded or stored input | Bound, checked before |
| --- | --- |
| An object in a pack | The pack's length |
| A decompressed chunk | `MAX_PLAINTEXT_BYTES` |
| The omitted grants of a rotation | `MAX_OMITTED_CHUNK_COUNT` |
| A decoded sequence | The input's length |
| The filter of a delta's base | `MAX_ANCHOR_COUNT` |

So no number in today's code can size such an allocation. Which one did then stays unknown.
