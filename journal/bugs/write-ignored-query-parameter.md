# A write ignored the query parameter of another route

**Found by** model-run independent testing of 77a53e7. `DELETE /v1/files/PATH?dry_run=true` deleted the file, and `POST /v1/restores/PATH?at=TIME` restored another file's bytes.

**Cause.** One set of parameter names served all routes.

**Fix.** A write takes only its own route's parameters, and four that cannot change what it does. A stricter first version would have refused `ttl_ms` on a
renewal, which clients of 0.1.0 send.

**Test.** `a_write_refuses_the_parameters_of_other_routes_and_changes_nothing`.
