# The content of a home

## Problem

A save in a home waits for no second site, so something else must make that copy, over the site's slowest resource. A prototype left it to the passes of repair, and had these faults:

| Prototype | Cause |
| --- | --- |
| A 12 MB save had no off-site copy after 60 s, with a clean `status`. | No pass was due. |
| An import crossed the uplink 4 times. | Each holder and each hedge fetched. |
| A wiped disk was not refilled during an outage. | A server without a majority ran no pass. |
| Save-to-read had a p99 of 80 to 86 ms, against a floor of 30. | Unexplained then. By reading: a save with only local holders planned no push at all, so readers fetched, which is 1.5 round trips. |
| `recover` lost each file whose newest content had not left. | Other sites store only heads. |

## Who makes the off-site copy

Only the chosen option was built, so the others have no figures.

| Option | Why not |
| --- | --- |
| A remote spare in the upload | It ties the writer to the uplink's queue, and does nothing for large files or after an outage. |
| The passes, as for any deficit | A pass would wait for 2 GB on 3 Mbit/s, and local repair with it. Its order is that of file keys. |
| The target fetches | Its window is one queue for all trees, up to 128 chunks of a large file ahead of a small one. Its hedges go to holders behind the same link. |
| One sender for the home, driven by heads | It would need a second record of what has left, which a wiped disk loses. |
| **The first live holder sends, through the uplink's window** | Chosen. The window already has size classes. The replica references are the only durable state, and the passes refill the queue. |

The sender is ranked by the record's order, because the holders' own lists differ. Ranking by those could give a cycle in which nobody sends.

All of a home goes to one server. With a target for each file or directory, a move to another directory would send the file again. The cost is uneven disks, which the ordinary files even out.

Superseded versions stay at the site. Their records are lost with it anyway, and a log that grew through an outage would send a root for each append.

Other sites make no further copies while a home is cut off. They would copy terabytes at each outage of each of 21 sites, and release them afterwards. The risk is that the off-site disk fails between the site's loss and `recover`.

### Pushes

The first version pushed every small save to the off-site server. In a simulated burst of 60 files of 9 KB on 400 kB/s, beside 6.7 MB of large files, **1.067** copies left.
The pushes queued for over a second, the question for missing objects overtook them, and most small files left twice. With pushes limited to 50 ms of queue it is under 1.05, which the test asserts.

Direct votes are off in a home. They would send each record 4 times to each well-connected site, to gain one LAN hop.

## Recovery

| Option | Why not |
| --- | --- |
| Roll the heads back in the merge | Every peer would treat the later versions as undone, and it would change how epochs begin. |
| Restore each lost file by itself | It mixes the parts of a shapefile, and a renamed file has no earlier version under its new name. |
| Check only the heads' transactions | `shp` 6 may be in a complete transaction, and follow a `shp` 5 whose `dbf` is lost. No head shows that. |
| **Store each version's dependencies with its copy, and save the selected versions again** | Chosen. The same function tells a holder when it may release a version. |

Two cases shaped it. A save by rename depends on the deletion of its temporary name, which the next temporary file hides; so the holder stores such deletions too.
And dependencies are inherited, so a repeated `recover` would have rolled back later saves; so versions under a later key always count.

## The keeper that is the writer

Simulator seed 16477 released a copy 1 s after its receipt, with the writer among the 3 keepers, and the save then returned with 2 other copies. A minimum delay of 3 s hid that.
Without the delay the seed failed again.

| Rule | Why not |
| --- | --- |
| A version's writer is no keeper | A holder cannot know the writer of a version that is not decided yet, as for a move. Readers would also ask the writer for a copy that it has released. |
| **A keeper distrusts all earlier receipts of that tree** | Chosen. It needs no clock and no stored state. A later move of that file on the same server takes one more round trip. |

The seed passes with it, but any change of the source changes the schedules. `keeper_trusts_no_earlier_receipt_of_a_released_copy` is the scripted check.

## Seen on the way

After two disks of a cut-off home were wiped in turn, a fourth local copy stayed in 3 of 25 seeds. Probably two holders had each chosen a replacement, and none knew of all four. Ordinary files have that limit too.

## Failing seeds

On 61e38778, 1 of the 485 home schedules among 20,000 seeds from 1,000,000,000 failed. CI does not run them.

| Seed | Rule | Cause |
| --- | --- | --- |
| 1000002296 | Recovery | The check was wrong. A laptop had made an ordinary directory with the name of a new home, and the check expected saves in it during the outage. It now requires the volume's root entry. |

## The bytes at one site

`status` summed the senders' queues. A queue lagged 100 ms behind a save, and was empty after a restart until a pass had refilled it. So the figure was 0 directly after a save, and too low or absent after a restart.

| Option | Assessment |
| --- | --- |
| Every holder tracks every version, and the survey counts each once | Exact with 2 servers down. It triples the work for each save, and needs a notice of each copy, or a restart would show an hour's saves as at risk. Not built. |
| `status` waits for the passes | They can take hours in a large home, and the mount polls `status`. Not built. |
| No figure until they end | The `single_site_content` problem would vanish at each restart. Not built. |
| **A report waits for its server's recent saves. The sum is exact once all live servers of the home have counted under the same set, and is marked as a lower bound before** | Chosen. A lower bound of 0 is omitted. |

The test then showed a second cause of the absent figure: a laptop asked the server that had just started, which knew of no quorum yet. It now asks a second one.
With two disks wiped in turn, the exact figure was one file too high: two holders each took themselves for the sender. That stays.

## Rollbacks and laptops

A laptop that had the version to be restored found no record of it after the recovery, and saved it as a conflict copy before the rollback came. It now asks for the file's plan, and waits if the rollback will supersede its version.
A wait for any lost head was rejected: a file without an off-site version gets no rollback, and the laptop's copy is then the only one.
A rollback also superseded only its original, so a laptop with a still older version saved a copy. The lineage now has the range of versions that the original superseded.

## Found by a tester

| Finding | Cause and change |
| --- | --- |
| `sync` overwrote the only copy of a rolled-back version. | Its peer had uploaded the content into the history, which made the copy dispensable. In a recovered home only the newest version decides that now. `rolled_back_version_is_not_dispensable_although_its_content_is_uploaded_again` fails without that. |
| `volume set --wait` hung after a rollback. | By reading: the restored version has one copy, and no server can copy it, since its record is lost. Such versions no longer count as a deficit. `recovered_home_gets_all_of_its_content_at_a_new_site` checks what the command polls. |
| `mv` into a home returned before the content was there. | The source's holders give the first receipts. Such a head now starts a pass, and `volume set --wait` waits for it. One move of 49 MiB took 171 MiB of the site's downlink, which is not solved. |
