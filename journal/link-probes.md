# Probing each site's link, and classes that follow the probes

## The problem

After [the uplink scheduler](uplink-scheduler.md), 10 fibre sites with true rates from 10 to 1,000 Mbit/s still failed 67 of 846 saves in one run. A site learned its rate only from
congestion that it had already caused, every sender began at 1 Gbit/s toward it, and it stayed an acceptor of half of the shards. On fast links the opposite happened: under CPU load, two
sites announced 1 and 2 MB/s for a gigabit and kept that, so saves with an acceptor there took two round trips.

## Options

| Option | Result |
| --- | --- |
| More rules for avoiding slow sites in each layer | The earlier round did that, and went from 45% to 1-12% failures. Not continued: the votes and records of an acceptor cannot be avoided. |
| Measuring the dispersion of ordinary messages | Not built. Paced messages hide the capacity, and the first burst stays blind. |
| Packet trains at the start | Chosen. Starlink's 15 / 105 Mbit/s measured as 14.4-14.5 / 98-100 of payload, LTE's 10 / 40 as 9.5-9.6 / 38, and 100 as 94-98. |
| The measured class in the roster | Chosen. Acceptors, placement, trunks, suppliers and gossip already follow the class, so none of them changed. |
| A hard pacer for each destination at its probed rate | Not built. It would keep a link that has doubled at its old rate until the next probe. The rate sets the initial window instead. |
| Credits from the receiver for bulk messages | Not built, for lack of time. It is the likely fix for small saves during a fan-out, see below. |

The probes and the classes were not measured apart.

## Wrong guesses

| Guess | What happened | Rule |
| --- | --- | --- |
| Any partner will do. | A gigabit site measured its Starlink partner. | The best of up to 5, again when a faster site appears. Only a result against a faster partner changes a class. |
| Samples that disagree are measured again. | At 400 Mbit/s on a loaded machine they rarely agreed: 74 rounds at 16 sites in 25 s, 650 KB/s at each site. | Disagreeing samples above 160 Mbit/s mean "unlimited". The overhead fell to 23 KB/s with all headers. |
| An unlimited link is a floor of 1 Gbit/s for the estimator. | By reasoning, a misjudged link of 400 Mbit/s would then never be paced. | The floor is 440 Mbit/s. |
| Three samples that agree are no CPU noise. | Links of 50 and 125 MB/s were measured as 16 and 48. | A first result above 48 Mbit/s is measured again after 20 s. |
| A queue on two connections is at the uplink. | In a fan-out it is at both receivers, and estimates fell to 0.44 of 1.55 MB/s. | Other sites are pinged during a sample. No gain was shown: 2.28 against 2.07 copies, one run each at a load of 137. |
| A site that is slow for a copy should rank like a suspect server. | Read in the code: an LTE site, which announces nothing, then outranked a fibre site of 100 Mbit/s. | A slow class counts with its upload rate. |

## Sharing with TCP

Beside a Cubic upload the delay-based controller got a tenth of the link. It now hands over to quinn's Cubic while a queue stands on all paths and the site uses little of the link.
With that alone it got 16.4 of 50 Mbit/s, in one loaded run: the estimator took the site's share for the link's rate, and paced at 0.8 MB/s. The pacer now ignores samples meanwhile.
At a load of 137, before the base round trip was held during contention, it got 11.7 of 100 and 6.2 of 200 Mbit/s. The allowance for late timers probably hid the queue.

On an idle machine, 3 runs at a tenth of each class's rate: fibre 32.5, 72.0 and 25.1 of 100 Mbit/s; Starlink 0.7, 0.7 and 0.8 of 1.5; LTE 0.5 of 1.0 each time.

A stream of 1 Mbit/s, standing in for a video call, beside two uploads (one run, debug build, load 118):

| Link | Uploads, Mbit/s | The stream's loss (the link's own) | Its one-way delay, p50 / p99.5 in ms (idle) |
| --- | --- | --- | --- |
| Starlink | 12.7 | 0.6% (0.5%) | 44 / 79 (33) |
| LTE | 8.2 | 0.5% (0.5%) | 58 / 89 (45) |
| Geostationary | 1.7 | 1.3% (1%) | 366 / 471 (335) |

## Runs

### Debug builds on a shared machine at a load of 80 to 220

One run each, on seeds that were not used for tuning. The counts are reliable, and the times only show large effects. The commands are those of `benchmarks/slow-links.sh`.

| Uneven fibre, seed | 69c550f: failed saves | With probes | Their p99 up to 64 KiB / 1 MiB, ms (floor) |
| --- | --- | --- | --- |
| 41 | 78 of 912 | 0 | 399 / 2,394 (137 / 926) |
| 42 | 36 of 868 | 0 | 332 / 1,688 (136 / 529) |
| 43 | 68 of 920 | 0 | 277 / 1,770 (131 / 759) |

| `field`, 30 sites: p99 over the floor's | Fibre | Starlink | LTE | Geostationary | Uplink bytes for each saved byte: Starlink, LTE, geostationary | Failed |
| --- | --- | --- | --- | --- | --- | --- |
| As declared | 7.7 | 1.6 | 1.4 | 1.2 | 1.6, 1.6, 1.4 | 0 |
| A third of the rates | 2.2 | 1.2 | 1.2 | 1.4 | 2.0, 1.5, 1.7 | 0 |
| Nothing declared | 1.5 | 1.4 | 1.3 | 1.5 | 3.9, 3.1, 7.7 | 0 |

The fibre class has about 30 saves in a run, so its p99 is the slowest save. With nothing declared, the fleet needed 2 minutes from its start until the measurement began, saves from
slow sites took 30 to 60 ms longer at the median, and those sites sent more. The causes were not found. Such a site's `inbound` stays wrong, because the emulator's NAT hides behind a public address.

### Release builds on an idle machine, first attempt

3 alternating runs of 69c550f and of a commit just before afa1156, which still repeated its probes on noisy fast links.

**The busy site gave no usable figure.** Three fleets of 60 peers side by side saturated the 32 cores, with medians of 0.2 to 2.5 s. The new commit did worse there: 6 of its 9 fleets
failed 4% to 9% of the saves, against 3 of 9, all in one run, at 8% to 21%. Its medians were twice as long in two of the three runs. The repeated probes, and pushes of longer saves, are the suspects.

A fan-out of 150 MB among 6 sites at an undeclared 100 Mbit/s, as multiples of one copy or of the quiet p99:

| | 69c550f | New |
| --- | --- | --- |
| Pinned: the save | 1.33, 1.33, 1.43 | 1.53, 1.39, 1.53 |
| The last peer | 2.28, 2.22, 2.23 | 2.16, 2.04, 1.97 |
| Small saves at the writer's site | 4.1, 7.1, 5.1 | 4.9, 4.5, 4.6 |
| Small saves elsewhere | 6.8, 6.2, 5.3 | 5.4, 5.2, 4.2 |
| Unpinned: small saves at the writer's site | 4.7, 5.2, 5.3 | 4.7, 4.5, 5.9 |
| Small saves elsewhere | 4.9, 8.3, 10.2 | 6.5, 9.1, 6.6 |

So the right initial window does not protect small saves. A chunk of 1 MiB is about one window, so each flow ends before it can react, and several senders start at the downlink's whole rate at once.
