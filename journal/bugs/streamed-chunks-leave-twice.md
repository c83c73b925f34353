# Streamed chunks left a slow site twice after an outage

**Symptom.** With an outage of 4 s and the crashes of both ends of the site's tunnel, an upload of 44 MB sent 1.22 to 2.57 copies. Before files of 5 MB were streamed, it sent 1.11 to 1.16.

**Invariant.** A chunk whose chain leaves the site is done only when a holder at another site has it. Whatever a remote holder lacks, it fetches, and two of them each fetch their own copy.

**Cause.** A chunk's chain was chosen when the chunk was queued, up to 24 MiB ahead of the uplink. An outage replaced both remote holders, and each waiting fragment then dropped them from its chain.
The holder on the LAN stored the chunk, which counted as a success.

**Fix.** The chain is chosen when the window admits the first fragment. An attempt tracks the servers that have every fragment so far. Once no remote one is left, its other fragments are not sent, and the chunk is queued again.
A chunk can now fail twice with a long wait between, so the time in the queue never counts toward the timeout.

| Copies that left, debug builds on a loaded machine | Before | After |
| --- | --- | --- |
| That load on the WAN emulator, seeds 1 to 3 | 1.25, 1.36, 1.39 | 1.13, 1.16, 1.13 |
| Simulated: 4 files of 5 MB, and two outages of 3, 4 or 7 s | 1.29, 1.22, 1.21 | 1.09, 1.07, 1.06 |

The first simulated test, with outages of 5 s, sent 1.07 without the fix. The loss depends on how many chunks wait when the holders are replaced.

**Not done.** An outage could keep the holders, as an inline upload does by asking other sites. That would save at most the chunk in flight.
