# A server that was being removed still ended leases and changed other sites' pins

Found by model-run testing (K141).

**Cause.** Only changes of the roster looked at the pending removal. Seven other places compared the role themselves.

**Fix.** `RosterStore::check_current_admin` has the rule. Its callers are the forced release of a lease at the caller and at the acceptors, the pins of a site, relay announcements,
the rollback after `recover`, the search of a purge, and the reports of mass changes. The catalog refuses a server whose member is locked out; that part was found and fixed by reading, and has no test.

The validation of stored records still uses the role alone, since it must give the same result on every peer at any later time.

**Unchanged.** `GET /v1/replicas` answers every member. A writer's `put --force` needs it to find lost files, and would otherwise save every unchanged file again; a second route for that would show the same.
It shows only what that member can list (`fixed/replica_listing_respects_access_lists.py`). One row of the API's table had described it together with an admin's route, and is now two.

**Test.** `server_whose_removal_is_pending_administers_nothing`.
