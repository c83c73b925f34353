# A silent admission server stopped its site's saves

**Found** by a model-run tester on real processes, at 9865c5f1. With the only server of a Starlink site killed or paused, 98 of a laptop's 100 saves failed as `unavailable`. Before admission existed, none did.

**Cause.** A congested peer admits nothing without a reply, because collapsed servers are silent too. But it asked only its own site's servers, or at a fibre site the others in turn, with timeouts that grew to 5 s.
It also reported that silence to the next server as a queueing delay. The scenarios showed that this was not limited to slow sites:

| Fault at a site with 4 of 12 servers, 300 saves in 15 s, simulated | Failed before | After |
| --- | --- | --- |
| The site's servers crash, or are paused (Starlink) | 300 | 0 |
| A partition between the laptop and those servers (fibre) | 300 | 0 |
| The admission server's messages take 1 s (fibre) | 180, the first as `overloaded` | 0 |

**Rule.** A write waits for a silent admission server only while no server of the drive answers. Every acceptor is a server, so no write could commit then.
`WriteAdmission::call_server`, the only sender of requests for permits, races a late reply against probes of all other servers. The first to answer is the substitute, and only the probe's duration counts as silence.

| Option | Why not |
| --- | --- |
| Admit everything once the site's servers have failed, or after half the timeout | [It sustained a collapse](../admission.md#what-failed-on-the-way), and does not cover a slow server. |
| One write a second as a probe | Writes to unreachable shards would take the turns of a cut-off home's writes. |
| Permits from another site for a slow site | The slow link's samples would shrink that site's pool. |

The options were rejected by reasoning, not built.

**Cost.** Nothing without congestion. A peer whose request is 450 ms late sends one small probe, and up to one to each server if none answers. After 5 s it tries its first server again, unless that is suspect and another is not.
Peers of one site may use different servers, and so more than one pool, for those 5 s.

**Tests.** The four `saves_are_admitted_*` scenarios in `testing/sim/src/scenarios/overload.rs`, which all failed before the fix. A cut-off home has no scenario of its own.

The tester's script then passed on real processes, once with the server killed and once paused: all 100 saves, the slowest after 3.2 s.

## Open: refusals while a distant site's servers are paused

With 290 ms between sites, an 8 s pause of the writers' 3 local servers made a load of 30 saves a second get `overloaded`, once until 16 s after the pause. Not counting the silence as a sample was meant to fix that, and did not:
in one run on real processes, 101 of 600 saves were still refused, all begun during the pause. The probable cause is that writes which wait for paused servers count as growth, while 8 permits across two such round trips carry under 30 a second.
The scenario `light_load_is_not_refused_during_or_after_a_pause_of_its_site_far_from_the_others` passes, so it does not reproduce this. It was never run without the fix.

## The busy site at 2,400 peers

All 18 saves of one site, whose machine was 88% busy, [failed as `unavailable` after 10 s](../where-the-time-goes.md). By reading, admission could have caused that: one round 100 ms late makes a peer ask,
and the partition above shows that 4 silent local servers used up the whole timeout before another site was asked. A write that was admitted late also lost up to half of its timeout, and congestion limits its retries to one a second.
Only admission returns "no acceptor has answered within 10s", so the error's text would decide it. The substitute removes the first cause, but not a shortage of CPU time on the laptop itself. That run was not repeated.
