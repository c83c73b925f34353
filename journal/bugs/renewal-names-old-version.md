# A laptop's lease renewal named an old version

**Found by** model-run independent testing.

**Symptom.** Another peer of the holder's member saved versions 2 to 4 under a lease. Renewals on the laptop went on naming version 1.

**Cause.** Acceptors answer a renewal only with yes or no, and a laptop gets the heads only of files that it has read.

**Fix.** The peer looks the file up beside the renewal, which subscribes a laptop, and replies with its newest head under that lease.

**Cost.** A lookup that is slower than the renewal delays the reply by up to 100 ms. As after an acquisition, the peer then reads nothing older than the named version. So a laptop that has cached only an older one
cannot read the file offline, which model-run independent testing found. That was kept, since the reply would otherwise be wrong, or reads would go backward. `renewal_makes_cached_file_unreadable_offline.py` shows it.

**Test.** `renewal_on_a_laptop_names_the_version_that_another_peer_has_saved_under_the_lease`.
