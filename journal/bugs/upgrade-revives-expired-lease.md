# Every restart revived a lease that had expired under 0.1.0

Found by model-run independent testing of 7e1bf71.

**Symptom.** After the upgrade, and after each later restart of all servers, a write with the expired epoch succeeded, and colleagues got `lease_held` for one lifetime.

**Cause.** Acceptors record an expiry for the leases in an index, which only new heads filled.

**Fix.** A peer scans its stored heads once, in the background. The first start after the upgrade still honours such a lease for one lifetime: 0.1.0 stored nothing that tells it from a live one.

**Cost.** One read of every head.

**Test.** `expiry_of_a_lease_from_format_2_is_recorded`.
