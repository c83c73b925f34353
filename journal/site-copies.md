# Reading from the copies at a site that is cut off

## The problem

Content counted as available only on this peer or on a live server with a replica reference. A slow site holds few replicas. So with its link down, laptops were told that
no live server holds 8 of 8 files that their own server had pinned. Listings already worked, since every server has every head.

## Options

| Option | Result |
| --- | --- |
| Let a pin confirm like a replica | Rejected on paper. Saves and repair use confirmations, and would count a copy that `unpin` deletes. |
| Pass without a check whenever the site has a server | Rejected on paper. A listing would raise read watermarks to versions that nobody can fetch. |
| Have peers announce what they store | Rejected on paper. It costs traffic and memory all the time, for a rare case. |
| **Ask the site when no holder answers** | Chosen. A drive with live holders sends no further message. |

A laptop asks its servers. Each asks the others, and then the site's laptops, since laptops fetch through a server. The result also tells the server where to fetch.
It is used for 5 s, which bounds the searches of waiting reads. The completion of a delta also used the check of availability, and now asks only for holders.

A modified laptop can claim a copy that it lacks. While the holders are unreachable, a read at its site then fails instead of falling back to an older unpinned version.
Bytes are verified as always.

## `pin --site`

| Option | Result |
| --- | --- |
| Store the pin in the roster | Rejected on paper. It would reach servers that are down or join later. But the roster is permanent and public to members, a pin follows moves, and each change needs a quorum. |
| Pin on one server of the site | Rejected on paper. Reads go through any of them, and the loss of that one would lose the project offline. |
| **Call each server of the site** | Chosen. The command names those that did not answer. |
