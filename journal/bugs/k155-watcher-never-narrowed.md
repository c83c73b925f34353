# A watcher whose directory was replaced got every save of the drive

**Found** by a model-run review of the code.

**How it showed.** After a move of a directory on its prefix, a subscription watched the whole drive for the rest of its life. In the simulator, a laptop then received 2.5 KB and sent 2.6 polls for each unrelated save.
So did one that began before its directory existed.

**Cause.** Widening is what leaves no gap at the move, and nothing reversed it.

**Fix.** `Namespace::follow_path` resolves the prefix about every 10 s while the watcher is above its directory. `MetadataReader::narrow_watcher` then takes three steps:

1. The watcher follows the path's logs, so that any later displacement cancels the attempt. The stored heads rule out an earlier one.
2. A quorum sync flushes the feed. A lagging server would otherwise drop the versions of a directory that had the path in between.
3. The watcher moves to the directory, and the next polls name only that.

**Other options.** Ending the stream would make every consumer list again. Narrowing without the first step loses the changes of a second replacement between the resolution and the next poll.

**Cost.** One quorum sync for each narrowing, which a server's laptops share.

**Test.** `watcher_of_a_replaced_directory_gets_only_the_saves_in_the_new_one`: 48 polls for 120 unrelated saves and 6 watchers, and 774 without the fix.
