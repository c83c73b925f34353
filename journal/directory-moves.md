# Directory moves without a drive-wide log

## Problem

Every directory move added a version to one drive-wide log, to rule out cycles. A transaction aborts when any of its logs
changes after the attempt has read it, so concurrent moves aborted each other although they had nothing in common. The table below has
the effect.

## Options

| Option | Why not, or why |
| --- | --- |
| Queue at the drive-wide log, with a lease | Not built. A move holds it for at least 5 round trips, so 24 moves need 7 s at 60 ms, and one mover on a geostationary link delays everyone. |
| Put an intent into the log of each ancestor of the destination | Not built. Moves into one directory would still abort each other, and each would add versions to its ancestors. |
| Confirm the ancestors after the intent | Chosen. It costs one round trip of reads, and only for a move to another parent below the root. |

## Result

Concurrent moves of empty directories from the root into `archive/old`, spread over 6 servers and 3 laptops at 3 sites, on the emulated
`fibre` profile. Three alternating runs on a busy machine; the new version was a development build.

| Moves | 5faf64b | With confirmed ancestors |
| --- | --- | --- |
| 2 | 3.2, 3.0, 2.5 s | 0.45, 0.45, 0.45 s |
| 24 | 8, 10 and 10 succeed, in 14.3, 13.2 and 13.8 s | all succeed, in 0.51, 0.51 and 0.54 s |

## Why no cycle forms

A move of `D` into `P` decides its intent in the log of `D`. It then reads the log of each ancestor of `P` at a quorum. It
settles any intent there by filling that transaction's primary slot, and aborts if the ancestor has moved.

Suppose that committed moves form a cycle, and take the move `M` among them whose intent was decided last. When `M` reads, each
other move of the cycle has its intent or has committed. `M` cannot confirm the old position of such a directory: it either aborts
that move, which then is not in the cycle, or finds it committed. So the ancestors that `M` confirmed follow the cycle, and
include `D`. But `M` refuses that.

The mutations `no-ancestor-confirmation` and `ignore-pending-ancestor-move` drop one half of the rule each.

## What the old log also did

The recovery of orphans syncs all shards to prove that no log names a directory. The shards are synced at different instants, so
it compared the drive-wide log before and after. The first plan simply deleted that log, which would have let the files of a
directory that moved during the sync end up in `lost+found`. Each directory now has such a log of its own, and only moves of that
directory write to it.

## Path lengths

A move can push the paths below it past 4,096 bytes. An exact check would read the whole subtree, and could still race a create. A
move that lengthens its path now searches up to 10,000 entries for 2 s, without the gate, and is refused if it finds such a path.
