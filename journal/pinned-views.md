# Whole transactions in a pin that is downloading

## The problem

An `offline` or `prefer_pinned` read may get a pinned version below the read watermark. That choice was made for each file, and six special cases
tried to keep moves and file sets together: `hides_only_readable_version`, `has_pinned_former_name`, `would_hide_pinned_version`, `awaits_pinned_part`, and two
conditions in the check of transactions. Model-run testing found three wrong answers:

| Answer | Cause |
| --- | --- |
| A changed and renamed file had no name | One case hid the new name, since the old one was pinned. The check of pages still counted the hidden entry, and so dropped the old name. |
| An added part was readable beside the old version of a replaced one | Only a part with a pinned version of its own checked the others again. |
| Two pages had two states of a file set | The snapshot covered the published view, and the pin advanced between the pages. |

The simulator skipped its check of whole transactions for every read that could use a pin.

## The rule

A version is *deferred* while it depends on a transaction that replaces a pinned version, until every resulting file is pinned, or was returned and is available.
The read then gets the state before it in every log. The first page of a listing evaluates all such logs together, and the cursor names the result.
The six cases are deleted.

| Option | Result |
| --- | --- |
| Store a second view with held rows, as for published versions | Rejected on paper. Whether a returned version can be read depends on the link, so the view would have to advance and go back. |
| Keep the set of outdated pinned files in memory, and compute what depends on them | Rejected on paper. Each read would cost as much as the pin lags: quadratic after 10,000 renames. |
| Record each replaced pinned version in the snapshot | Rejected on paper. The link can also be lost between two pages. |
| **Walk the dependencies of the version that is read, down to the *settled* parts** | Chosen. A walk that finds no replaced pin settles its parts, so the steady state costs two point reads for a file that was ever moved. |

A listing must know whether a deferred name existed before. So the state at the read watermark is stored when a deferred version passes it. A name that this
peer never returned counts as absent.

A pin now fetches all unsettled parts together. It used to fetch them one by one once a listing had returned their transaction.

## Wrong guesses

`listings_of_a_lagging_pin_have_whole_transactions` generates 40 steps of changes, stalled downloads, outages, reads and paged listings. It found these in the first versions of the rule:

| Seeds that failed | Cause | Fix |
| --- | --- | --- |
| 2 of 100 | A name whose deletion a client had seen was omitted at its earlier version. A pinned version that no read could get kept a part unsettled, outside the first page's decision. | Such a name counts as version 0. The first page decides all unsettled logs. |
| 5 of 600 | Releasing a pinned file deleted its earlier state. A laptop did not store a part that it first saw under the intent of the next one. | Only an undo deletes that state. Such a part is stored. |
| 3 of 1,200 | That part again: reading it from the head lasted only until the next record. An unavailable tombstone lost the dependencies of the version before it. Fallbacks filled a page that had been evaluated as the whole directory. | The part is stored on arrival. The dependencies count. That page is evaluated again. |
| 0 of 2,000 | | |

The last two causes needed no pin, and were wrong answers of plain `local` listings.

Ending every replaced fallback when the pin records one part made a test fail: the other part was then unreadable offline. Now that ends only the fallbacks of deleted
names. One whose content was only moved stays, since a program may save by moving the file to a backup name first.

## Cost

The first page of an `offline` or `prefer_pinned` listing reads all heads of a directory that has pinned files. While a program's new file downloads, its backup copy is not listed offline, or is listed as unavailable.
