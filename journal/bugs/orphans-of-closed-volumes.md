# An orphan in a closed volume depended on its writer's laptop

**Found by** model-run testing, on real processes.

## How it showed

A colleague removed an empty directory during an upload into it. The upload was confirmed, and its laptop stopped. No listing had the file, and no path if another directory had taken the name.

## Cause

Servers ignored the logs of volumes that they cannot read. Each laptop checked only the directories of its own writes, about a second after the reply.

## Fix

**Servers notice every orphan, and any peer that may write repairs it.** Links and kinds are in the clear, so the check needs no key. A server that may not write keeps the directory
suspected until its heads show the repair, and offers it to laptops (`orphans/delegation.rs`). Each laptop that may write in a volume without a writing server keeps one call open for that.
The first version looked only at volumes; an existing test showed that servers of readers leave the whole drive to the laptops too.
The same call covers a directory with two links. The laptops' checks of their own writes are deleted.

## Options

| Option | Why not |
| --- | --- |
| Confirm the directory before the reply | It adds a round trip to each save, and a remover that stops after its commit still leaves an orphan. |
| Servers call the laptops | Liveness covers only servers, and a laptop that starts later would wait for the next attempt. |
| Repair during listings | A listing does not reach a directory whose name another has taken. |

## Cost and limits

One request a minute from each such laptop, in place of a check at a quorum after its writes. While no writer of the volume is online, or while it is read-only, the file stays unlisted, and `status` does not show that.

## Test

`other_writer_recovers_the_orphan_of_a_stopped_laptop` in `testing/sim/src/scenarios/access.rs`.
