# Saves on a pinned path

## Problem

The fault test's OfflineReads rule failed (seed 38, 5 reads): a pinning laptop acknowledged an append to a version that it had not
downloaded. The acknowledgement raises the floor, so the complete older version could no longer be returned. The rule was
first changed to exempt such reads. That was weaker, and is undone.

The same holds for every acknowledgement: a patch, a change of attributes, a move onto a pinned file, and a retry of an overwrite
that another peer saved. Reading the gate showed one more case, without any own save: when a pin completed one file of a
file set, the floors of the others rose while they were still downloading.

## Options

| Option | Verdict |
| --- | --- |
| Protect the saved tree from eviction after the acknowledgement (the earlier code) | Covers only local trees, leaves a gap after the upload's protection ends, and does not survive a restart. |
| Fetch the base before the commit | Not built. The base is known only after the Prepare, so the download would hold the log's turn. A forwarded append and a retry have no base at all. |
| Download between the commit and the acknowledgement | Chosen. One hook covers every kind of write, and other peers see the save no later. |

The price is that a saved write is reported as `outcome_unknown` if the download stalls, and that a pinned save waits for a local sync.
There is no wait for the network unless the pin has a readable version to lose.

Own saves and the follower now share `Pins::update_file`. It also downloads the parts whose floors would rise. A sweep used to
exclude all retentions with a lock, which saves would now have waited for; it marks the recent trees instead.

The three new tests in `tests/drive/pinned_versions.rs` fail at 7cba5ca.

## Cost

`cluster up` on a busy machine, saving into a pinned directory; 7cba5ca and 4b829cd alternated 3 times. Unpinned saves are unchanged.

| | Before | After |
| --- | --- | --- |
| One append, median of 200 | 12, 14, 16 ms | 18, 19, 20 ms |
| `put -r` of 3,000 files of 4 KiB | 3.5, 3.6, 4.3 s | 3.8, 4.4, 4.9 s |
| From then until the pin is complete | 2.5, 2.5, 3.7 s | 0 s |
