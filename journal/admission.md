# Admission of writes

The problem is in [the bug's entry](bugs/k143-overload-from-many-laptops.md), and the rules are in [the design](../docs/design/admission.md).

## The model

The simulator had no limit on a server's work, so it could not collapse. `set_request_cost` now gives a peer one processor that serves requests in order of arrival,
and `set_link_rate` limits a link. In `scenarios/overload.rs` a vote or a receipt costs 3 ms and any other request 0.3 ms. 6 servers at 3 sites, 60 ms apart, then carry
120 saves a second at 69 ms, and not 180. Sending, replies and timers cost nothing there. All figures are simulated, from one seed, unless they say otherwise.

## Options

| Option | Result |
| --- | --- |
| Acceptors answer "busy", as in Breakwater | Not built. One vote elsewhere leaves the outcome open, so the refusal would not be definite, and completing that slot costs more than the save. Content has left by then too. |
| Servers advertise a rate for each member | Not built. Thousands of peers with one save each all start with a full bucket. |
| Every write asks a server first | Not built. It adds a round trip for laptops without a server, and a paused server to every save's path. |
| A deadline in each request, and serving begun commits first | Not built. Calls to acceptors wait up to 30 s, and the backlog of an onset is 2 s. Permits remove the queue that both would reorder. They would help above about 5 times the capacity. |
| A window of permits for each site, asked only under congestion | Chosen. |
| Removing each writer's window | Not done. It also covers a slow site without a server, silent shards, and one peer's burst before the first sample. |

## Each change's own gain

18 laptops offer 600 saves a second for 10 s, 5 times the capacity. A light user saves once a second.

| Build | Saved | `overloaded` | Other errors | Light user, from the fourth second | Its save 2 s after the load |
| --- | --- | --- | --- | --- | --- |
| Each writer's window alone | 400 | 141 | 5,459 | All fail | Fails |
| With the retry budget, and without avoiding suspects | 1,142, most of the later ones after 30 s | 2,483 | 2,375 | 22 to 29 s, most fail | Fails |
| With permits | 1,076 | 4,924, median 0.3 s | 0 | 247 to 336 ms | 68 ms |
| With the holders' ping delays in the samples | 1,191 | 4,809, median 0.3 s | 0 | 82 to 213 ms | 68 ms |

A quorum's votes hide the two slowest acceptors. They are in more shards, so their queues grew while the samples stayed at their target, and over half of the saves needed Accepts.

## Goals

| Goal | Result |
| --- | --- |
| 80% of the capacity is saved | Met in the model: 110 to 123 a second from the fifth second. With 120 laptops at 400 a second, 103 to 119. At 180 a second, 108 on average, with 3 s at 38 to 66. |
| `overloaded` within 1 s | Met from the fourth second. Missed before: up to 2.8 s. Telling an overload from a burst takes 1.2 s, and 318 saves had left before the first permit. |
| A light user at twice the quiet 68 ms | Nearly: 82 to 152 ms from the fifth second. Missed in the onset (851 ms), and at 180 a second (up to 1.2 s), where the sites reach their overloads at different times. |
| Recovery within 2 s | Met. |
| P4 during the overload | Not measured. |

On real processes, with a debug build without the last change, on a shared host with a load average of about 60, one run each:

| Load on 6 servers on one core | Result |
| --- | --- |
| The original case, 7,200 saves at 600 a second | 460 saved, 6,740 `overloaded` (median of all calls 0.4 s, slowest 4.4 s), no other error, no wrong reply, no aftermath |
| 60 a second, which used the whole core | All saved |
| 400 a second for 8 s | 228 saved, and the rest `overloaded`. The onset took 6 s: its 156 saves needed up to 7 s instead of 2.6, and the light user was refused. So real servers still repeat work that the model lacks. Which work was not counted. |

## What failed on the way

| Attempt | What happened |
| --- | --- |
| A target of 40 ms above the lowest sample of the congestion | A site that began later took the queue for its base, and kept it. The base now comes from the writers' quiet samples. |
| Growth in consecutive periods, from reports that expire after 400 ms | Reports flickered, one site never refused, and its writes waited 8 s. Now 6 new peaks count, whenever they come. |
| Samples only from finished rounds | On real processes, on a host so busy that a lone save took 0.6 s, no round finished, so nobody asked: 589 of 6,000 saved, most after 30 s. Stalled writes and a late admission server now count too. |
| Admitting everything when no server answers, or after 2 s without a sample | Collapsed servers are silent too. At 25 times the capacity, thousands of waiting writes left at once. |
| Samples above the transport's smoothed round trip | It includes up to 250 ms of the queue, and after an overload up to 1.6 s more. By reading, not measured apart. |
| Keeping the reports of suspects | Half of all saves had a Prepare for 6 s after the onset: 2,777 requests, and 115 without the reports. |
| Telling a site only after 3 samples above 250 ms, with 10 retries in each peer's bucket | 120 laptops with 3 saves a second each built a backlog of 20 s. With 100 ms and 1 retry it is 2.5 s. Stalled writes and late servers began to count in the same step. |

With the last change, 300 a second for 20 s saved 1,322 and refused the rest, within 1.5 s, and a `put -r` of 150 files on one of those laptops completed. But for 7 s only 6 to 17
a second were saved, against over 100 at other times, and 4 of the light user's 23 saves were refused. The host's load average rose to 225 in that run. Delays that the drive does not cause
shrink the permits to their minimum too, which may explain it. A second run, at a load average of 240, saved about 40 a second after its onset, and the light user took 171 to 382 ms (81 when quiet). So 80% of the capacity is not shown on real processes; that needs a quiet host.
