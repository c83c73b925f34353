# K110: `recover` kept half of a directory's move

**Found by** model-run testing, with `homes/loss_recover_leaves_one_directory_under_two_names` and `leads/loss_recover_leaves_directories_in_cycle`.

**How it showed.** Directories had two names, so `rm -r` of one deleted both. Others contained each other, their files were at no path, and `recover` did not end.

**Cause.** The survivors merge the newest head of each log, which is no state that existed. Nothing checked the directories afterwards.

**Invariant.** Each directory has one link, and none is below itself.

**Options.**

- Roll directory entries back by their dependencies, as files are. With the moves a to b to c, and only the heads of a (old), b and c, each known dependency is met and the directory still has two names. It also covers only homes.
- Repair the structure itself. This was chosen: it needs no history, and covers the recovery of hash shards and restores too.

**Fix.** `Namespace::repair_directory` removes a surplus link, undoes a move whose destination a quorum lacks, and moves a cycle to `lost+found`. The first two are transactions with the directory's move log, and check the other link after
reading that log, so a move in progress is never taken for half of one. The saved time only chooses which of two names stays. Callers: the orphan recovery of each server, and `Resaver::roll_back_files`.

The generated scenario found three more:

- The orphan recovery moved the files of a nameless directory one by one. That made them later saves, which no rollback touches, and split a file set. In a recovered home the directory itself now gets a link in `lost+found`.
- A directory's ID derives from its log and version, and a recovery uses versions again. A new directory got the ID of one whose creation was lost. The ID now also depends on the shard's last recovery.
- The names in a volume's `lost+found` used the first 16 digits of the ID, which are equal in the whole volume. They now use the other 16.

**Cost.** A server reads the logs of a directory's ID for each new version of a directory, and those of its ancestors if it has moved. It stores one row while it has seen only the source of a move.
It asks a quorum only if that state lasts a second. `recover` reads the path of each moved directory at a quorum, one round trip for each level, 16 directories at once.
After a recovery of their shard, laptops mispredict the IDs of older directories, which costs a round trip for each level of a first lookup, and an ancestry has 16 more bytes for each newer one.

**Open.** In a closed volume without a trusted server, only `recover` of a home repairs directories. An empty directory whose last name is taken gets none.

**Tests.** `directory_has_one_name_whichever_records_of_its_moves_have_left`, `directories_that_contain_each_other_get_a_path`, `new_directory_does_not_get_the_id_of_one_whose_creation_is_lost`.

## Two names while too few servers are left

`cases/recover_leaves_directory_under_two_names.py` still showed two names, in 4 of 6 model-run runs, and for as long as it waited. The servers' logs gave the cause: only 2 of them survive there,
so each repair fails with "saving needs 3 servers besides this peer". They repeat it every second. Every other write, a deletion too, fails in the same way.
In one run that then added 3 servers, the directory had one name about 0.1 s after the first write succeeded. A deletion in that interval could still reach the files of both names.

A change that made `recover` wait for the repair of hash shards was dropped, since it would never end with so few servers. Letting the repair commit with fewer copies would need an exception in three checks of the proposer.
