# A peer that had to restart ended if its binary had been replaced

**Found by** model-run review of the code.

**Symptom.** After an upgrade had replaced the file, `peer set --site` or a recovery stopped a peer that had no service manager.

**Cause.** It asked for the path of its program at the restart, when Linux reports it as deleted.

**Fix.** It reads the path at its start.

**Test.** `peer_restarts_for_a_new_site_after_its_binary_was_replaced`.
