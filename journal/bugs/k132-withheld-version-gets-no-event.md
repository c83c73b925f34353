# `sync`, `watch` and the mount never learned of a version that a read had withheld

**Found by** model-run testing of the front ends (K132, and two parts of K133).

| How it showed | The event that never came |
| --- | --- |
| A `sync`, `watch` or mount started while a home was cut off, and kept version 1 after the reconnection. | The record of version 2 was older than the stream, and only its content arrived later. |
| The mount listed a pinned file that was edited and moved in neither directory. | The hint came while the pin deferred the move. The mount cached the next listing, and no hint followed the download. |
| The mount and `sync` kept a deleted volume. | The deletion is a change of the roster, with no record in any log. |

**Cause.** Events followed the arrival of records. What a read gets also changes without one.

**The invariant.** If a read gets less than the newest stored version while a stream is open, that stream gets the version, or ends, once such a read would get it.

| Option | Result |
| --- | --- |
| Evaluate all heads below a prefix when a stream begins | Rejected on paper: a mount watches the whole drive. |
| Mark such entries in listings, and let each consumer poll | Rejected on paper: an omitted name has no entry to mark, and each consumer could forget it. |
| End all streams when a withheld version passes | Rejected on paper: each download of a pin would cost the mount its caches and `sync` a full listing. |
| Give each withheld version a task of the publisher at once | Rejected on paper: a listing of more than 16,384 unavailable files would end the stream of its own consumer, again and again. |
| **Note the versions in memory, and check them together** | Chosen. |

**Fix.** `record_read` in `withheld_versions.rs` has two callers, `evaluate_file` and `build_listed_entry`, which all reads by name and all listings of the heads pass. A version that passes and was never published is queued behind the
feed, so the versions before it keep their order. A published one goes to the streams that began later, and to all streams of hints. The deletion or return of a volume ends the streams that cover it, as a change of access does.

**Cost.** Nothing while no read withholds a version. Otherwise one check of each withheld version twice a second, less often above 2,048, and one flush of a laptop's feed for each scope and round in which an unpublished one passes. A stream of hints can get a version twice.

**Limit.** A version whose record is older than the stream gets no event unless some read on that peer has withheld it while a stream was open. A consumer that subscribes and then lists always causes such a read.

**Tests.** `stream_that_begins_during_an_outage_gets_the_version_that_a_listing_has_lacked`, `listing_that_a_pin_has_deferred_is_followed_by_a_hint`, `deletion_of_a_volume_ends_the_streams_that_cover_it`, and the consumers in the generated traces.
The first form of the first test passed without the fix, because the server had received the content unasked.
