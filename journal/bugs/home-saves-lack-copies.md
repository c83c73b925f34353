# A save kept fewer than 3 copies at its home for up to an hour

Found by the simulator: home seed 1000038926 at 458644e4 broke `Recovery` with 0 copies at the home and 3 elsewhere. Seed 1000005811 of a later tree had 2 and 1. It was not replayed.

**Invariant.** A holder that learns of a version with a deficit, by the predicate of the passes, has it repaired without a further event.

**Cause.** Two places used a weaker test than `ServerView::has_deficit`.

- A new head requested a pass only if it named no holder at its home. A record with 1 or 2 there waited for the hourly pass, or for the release of surplus copies. That is an ordinary record for a writer at another site.
- A pass counted an unsettled intent as undone work only if it lacked hosts. In the seed, the intent of a file set was settled a second after it had requested a pass, and the settling record has no new entry, so it requested no other.
  That this order left the deficit is read from the trace and the code.

The follow-up passes after each fault hid both in most schedules.

**Fix.** `observe_head` and `evaluate_page` use `has_deficit`. A version that lacks only some copies at its home goes into a queue (`incomplete_saves.rs`), whose files are processed between passes after 5 to 10 s. Work that is left requests a pass.

**Options.** A pass for each such save is one line. But it visits all changed files, makes `status` incomplete under steady load, and its second evaluation settles an intent whose writer is still at work.

**Wrong guesses.** The first scenarios passed without the fix. Their body was compressed below the filter's length, and they asked a model that sees no decisions in a cluster for restores.

**Cost.** The same copies, earlier. Each holder of such a save evaluates its file once more. A report within those 10 s does not count the deficit.

**Tests.** `save_with_two_holders_at_its_home_gets_a_third_without_a_pass`, `file_set_that_is_settled_late_gets_its_copies_at_its_home`.
