# After a home's outage, a pinned listing split a file set

Found by model-run testing: a pin listed a set's new files beside its other parts' older versions, in 43 of 1,482 and 8 of 1,487 listings.

**Cause.** A laptop that skips the parts of a large set publishes it from a server's summary, which it stores under the shard's epoch. After an outage with restarts, a home begins another epoch.
The versions stayed published, but their summary no longer counted. So a new file seemed to depend on nothing, and the pin marked its transaction as settled.
The first guess, that a pin's first version of a file does not wait for its transaction, was wrong. A trace of each settlement showed the missing summary.

**Fix.** `list_dependencies`, which serves only the pins' deferrals, also reads the summaries of earlier epochs. An undone version in one can only delay a file until the pin has the published version.
Publication still uses the newest epoch alone.

**Option.** A pinning laptop could fetch each part instead of a summary, at a round trip for each step of a long chain of renames.

**Cost.** One lookup for each earlier epoch where a part is not stored.

**Test.** The finder's script had no split in 3 runs of about 1,440 listings each.
