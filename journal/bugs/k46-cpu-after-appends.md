# Passes use CPU time after many appends (open)

**Found by** model-run independent testing.

**Symptom.** In the 150 s after 10,000 appends to one file, a server used 6.5 s of CPU time on an idle machine, where the case expects under 5 s. No save failed.

**Cause.** No work grows faster than the file. One save a second and the background tasks take 2.8 s in 160 s without any append. The rest comes in bursts, one for each pass: a version's replica reference is
visited about three times before it is archived. The sweep is not the main cost, since the bursts are as large when no file expires.

These are the largest bursts of the busiest server, in one run each of 9eac810 with 4 servers, a retention of 300 s and a load average over 100.

| Appends | 10,000 | 20,000 | 40,000 |
| --- | --- | --- | --- |
| CPU seconds | 1.4 | 2.6 | 5.3 |

The case's window begins when the appends end, so a busy machine has fewer seconds in it: 4.4 s in 122 s.

**Not fixed.** The visits set and close the receipt horizon, which decides when content may be deleted. Fewer visits would need a new rule for that, to gain only speed.

**Test.** `passes_after_appends_use_cpu.py` is an expected failure.
