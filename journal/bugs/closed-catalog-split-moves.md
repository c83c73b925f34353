# The catalog of a closed volume had half of a move

**Found by** model-run testing, on real processes without any fault.

## How it showed

During a directory's move, `find`, `du` and `/v1/changes` omitted its files or counted them twice. Afterwards that laptop could omit all later saves in the directory, also after a restart.

## Cause

`index_volume` lists each directory at another instant, so the tables could have one part of a move. `complete_subtrees` requires whole transactions. With two parents it stored one,
and later changes never invalidated the other's row.

## Fix

**`complete_subtrees` runs only on whole transactions.** `apply_logs` returns the other parts of each version that it adds, and `index_volume` fetches those that the items lack, until none is missing.
It then looks up the name of each directory that has entries but no path in the tables, since a move may lead into a directory that is newer than its parent's listing.
A transaction that was decided before the call needs nothing, because every listing has it. So a failed query leaves no state that the next one needs.

## Options

| Option | Why not alone |
| --- | --- |
| Repeat the walk until nothing changes | It never ends in a busy volume. |
| List the directories of the missing parts again | During `mv a/* b/` each listing shows further moves. The first 2 rounds do this. |
| Read exactly the missing versions | A file that was renamed 1,000 times during the walk takes 1,000 rounds. The later rounds do this. |

## Cost and limits

Without a concurrent move, no message, except one lookup for each directory with orphans. Otherwise a round trip or more for each round; after 256 rounds the query fails with `overloaded`.
The reply has whole transactions and all that preceded the call, but of two unrelated concurrent saves it may have only the later one.

## Tests

`testing/sim/src/scenarios/access/catalogs.rs`.
