# The page's move between volumes merged directories unasked, and miscounted

**Found by** model-run independent testing.

**How it showed.** A move into a volume merged into a directory of the same name, which a move within a volume refuses. After one failure it said "Moved 0 items", although it had moved 1,203.

**Cause.** The page repeated a refused move as `/web/volume-moves`, which accepts an existing directory so that a move can be continued. That route replied with only its first failure.

**Fix.** `sendMove`, the route's only caller, asks before it merges, as `mv` needs `-T`. The route replies with the number of moved files and with its failures, from `TreeCopy::run_and_count_steps`.

**Options.** A refusal would leave no way to continue an interrupted move. The page has no record that tells its own earlier copy from another directory.

**Cost.** One quorum read for each directory that crosses a volume's boundary. A directory that is created between that read and the move's listing is still merged; no file of it is replaced.

**Test.** "a move into a volume asks before it merges directories …" in `frontends/http/web/tests/files.test.js`.
