# A pin that had moved withheld versions for a minute

**Found by** a model-run differential test of laptops (K154), and by the generated traces of the simulator.

**How it showed.** A `prefer_pinned` listing on a connected laptop had an old version, or a deleted name, for up to 60 s, while all pins were complete.

**Cause.** When a pinned directory is moved, the old pin stays for 60 s, unlisted, in case its path is used again. Meanwhile it follows no change. But downloads of file sets and own saves still gave it versions, and its rows kept
the pinned entries that the new pin had released. Reads fell back to those.

**The invariant.** Only a pin that follows a file can make a read fall back to it. `ActivePin::has_moved` is tested where a pin takes a version (`record_files`, `list_pins_without_part`) and where an entry is released (`release_file`, `count_pins_with_file`).
Removing the old pin at once was rejected on paper: a program may replace a directory by moving it away first.

**A second form.** The old pin never recorded the directory that took its path, so its previous tree went on answering offline, although another pin had all of the new directory. That pin now ends the previous trees of the pins within it.

**Cost.** One pass over the old pin's rows after a move.

**Tests.** `pin_that_has_moved_withholds_nothing_under_its_old_path` and `complete_pin_ends_the_previous_tree_of_a_pin_within_it`. The generated traces waited 60 s for a pinned listing, which was too long to show the first. They now wait 25 s.

## The other observations of K154

| Observation | State |
| --- | --- |
| `deleted=true` omitted names | Fixed earlier, by fetching the heads of tombstone minimums. Seeds 5020 to 5059 with homes, which include the three that had failed, passed. |
| A `local` read lagged by 6 s | Open. It showed in 1 of 63 long traces, on an overloaded machine: one request took 6.4 s, and answered with the state of about its start. The same trace then passed, and so did its steps in the simulator. A stall of the disk or of a process is a guess. |
| An event stream skipped a version | Open, and not seen again. |
