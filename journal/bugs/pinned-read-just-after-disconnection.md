# An offline read of a pinned file failed in the first seconds of an outage

**Found by** model-run independent testing, with a link that was lost while the pin downloaded the next version.

**Cause.** The version is chosen once, while its holders still count as live. The read did not choose again when its fetch failed.

**Fix.** A `GET` whose fetch fails answers with the pinned version, under the rule of the visibility filter: it is `offline` or has `prefer_pinned`, and no client has got newer content. It does not if it names a version or an etag.
Choosing again by liveness was rejected, since a short timeout ends before the servers count as dead.

**Cost.** Such a read answers only after its timeout. A client that first asks for the version and then names it, as `cat` does, still fails once (`offline_cat_fails_just_after_disconnection.py`).

**Test.** `offline_read_just_after_a_disconnection_gets_the_pinned_version`.
