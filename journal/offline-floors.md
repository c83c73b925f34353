# What an offline read may return

## Problem

Two reports pulled in opposite directions. A laptop that had read version 2 was killed, restarted offline and served version 1. And a
pinned file was unreadable offline once version 2 had been listed, even by the number of the local version.

The first had a plain cause: floors and heads were written without a sync, so a kill lost them. The second was the floor doing its job.
A listing raised it above the only version with local content.

## Options

| Option | Why not, or why |
| --- | --- |
| Exempt `offline` reads from floors | It fixes the second report by making the first one the rule. |
| Listings raise no floor | A listing could then go backward for every file, also online. |
| Two floors for pinned files: shown, and delivered | Chosen. Only content that reached a client, a lease or an own save ends the fallback. Files without a pin keep one floor, and cost nothing more. |

The parts of a file set fall back together: a part that still has a fallback passes only if the other parts do.

Each reply now waits for a database sync if any floor rose since the last one. A repeated read raises none, and waits for nothing.

## A moved file under both names

Both parts of a move were blocked when the content was unreachable, and a blocked entry is listed as unavailable. Hiding every blocked
tombstone would have shown half of a save by rename: the old destination, and no source. So the tombstone passes only if the move replaces
no file that is still available.
