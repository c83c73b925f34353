# A write claims its path, and its own acceptors attest it

[Fences](fences.md) has the acceptors' side. This entry has the directory records and the writes.

## Problem

Each write below the root directory first read all its directories at their quorums. Save-to-read for 64 KiB at 60 ms round trips had a p99 of
157 to 186 ms in fd01d72. A prototype of the common path had 85 to 96 ms.

The invariant stays: *no call acts through a link that had ended when the call began, and no clock decides that.* The simulator checks it as `PathsAreCurrent`,
for each version that takes effect, each lease and each refusal that names a version.

## Options

The figures are estimates from a model and that prototype.

| Option | Verdict |
| --- | --- |
| A move fences all servers | Simpler. But 10 moves a second need 10,000 acknowledgements at 1,000 servers, and one shard without a quorum stops every move and `rmdir`. |
| The ancestors' acceptors attest to the writer and the sites | Two votes can force a record, so it would have to be conditional. That is 620 messages a save at depth 4 and 30 sites. |
| Timed leases of directories | A clock decides, moves wait for absent laptops, and a cold directory takes two round trips. |
| Grants in the directory's records; a move fences the granted shards | Chosen. |

## Decisions

**A claim is a slot, and an acceptor attests unless it can refute it.** The model required the acceptor's head to have the grant. But the writer has the certified record with that
grant, so the closing record follows it and the fence reaches the shard. An acceptor with an older head, or none, may therefore attest. Otherwise the save after `mkdir`
would race the gossip of the directory and its grants. One number, `min_claim_slot`, then serves closing records and the marks of tree requests.

**Bodies that are still arriving claim too.** The model confirmed those, so that a move during an upload takes the file along. Here the confirmation runs beside the upload, and
whichever ends first counts. A move in the upload's first round trip now leaves the save at its old path, as one during the confirmation did before.

**A renewal confirms beside its round trip.** That needs no message of its own. A renewal through a moved directory is refused, but may have extended the lease once, as a delayed one does.

**A save that joins another's new directory confirms.** The directory's record may have been attested before the joining call began, and before a move. So a burst into a missing directory
takes 2 round trips for all but its first save, as before.

**`rmdir` closes first**, and checks that the directory is empty during the fence. That keeps its 3 round trips. If its own heads show an entry, it asks a quorum first.

## Failures and wrong guesses

- The first confirmation after a failed attestation applied the acceptors' test, so any closing record refuted the write, also one that was then aborted. That costs about 6 round trips instead of 3.
  It now compares the directories. A scenario then showed a version that missed a mark, because its draft was built before the confirmation. The confirmation now precedes the draft, and a
  proposed directory, whose entry is sealed early, gives up.
- The second save below two new directories took 3 round trips: its quorum read waited for this peer's own grant. It now waits for that grant and claims, which takes 2. Initial grants for the
  directories that are proposed together would make it 1, and are not built.
- Once no confirmation preceded the commit, nothing covered a laptop's lookup of the head. Leases and `mkdir` now wait for it, for at most 800 ms.

## Round trips

On virtual time, three directories deep, from a laptop that has never used them (`testing/sim/src/scenarios/claimed_paths.rs`). [The design](../docs/design/path-claims.md) has the table.
Each write and lease call takes one less than before, and a directory's rename and `rmdir` take as many.

**Cost.** Grants share a log with the directory's move. While two peers create subdirectories without a pause, renaming their parent and creating it again takes 10.1 round trips, instead of 5 without
those writers. The first guess was under 10. A grant between the mover's read and its intent does not abort the move, which compares versions there.

## Times

The [earlier figures](earlier-figures.md#path-claims) have the first alternating runs, of a74e37e. The median of new files fell from 140 to 79 ms, and their p99 from 147 to 86, against a goal of 80.
The office load's p99 is 153 to 211 ms, against 120. Its slowest 1% over 3 runs were 18 overwrites, 16 appends, 6 saves into a new directory, 3 creations and 1 deletion.
Saves of up to 64 KiB alone have a p99 of 145 to 152, so size is not the main cause. Saves that overlap an earlier one of their file are the next suspect; no remedy has been tried.

## Mutations

Ten patches in `testing/sim/mutations.toml` remove the grant check, each closing and fence, each confirmation and the rule for joined directories. Each makes its scenario in
`scenarios/fences/stale_claims.rs` violate `PathsAreCurrent`. They were run from one build in which a variable selected an equivalent change, not by `mutate`.

## Grants delayed a move

Model-run independent testing had 8 peers save into new subdirectories of a directory. Each grant took a slot of the directory's log from the move, until there were 64.
**Now a grant that has lost a slot is for all shards**, so no further one follows. The price is that this directory's move fences every shard.

| Variant | Saves during the median move (`grants_delay_directory_move.py`) | Round trips of the move, 3 seeds (4 alone) |
| --- | --- | --- |
| Before claims | 15 | |
| Fixed subdirectories | 18 to 20.5 | |
| Each shard by itself | 91 | |
| All shards after 2 lost slots | 26.5 | 10.9 to 12.4 |
| All shards after 1 lost slot | 21, 24.5 and 25.5 | 6.1 |

The script's limit is 24, so it remains a known issue. All its runs were on a busy machine. Not tried: closing the link before the move reads it.

Once, at a load average of 230, the second move of a swap failed with "concurrent writes to the same paths aborted each attempt" although no client wrote there. It was not reproduced.
