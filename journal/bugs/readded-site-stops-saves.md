# A server that joined at a former site stopped saves until it started

**Found by** model-run independent testing.

**Symptom.** The only server of a second site was retired. When another joined there, every save failed until it ran.

**Cause.** A site counted as started if any server there had ever been an acceptor of the roster.

**Fix.** Only servers that are neither removed nor draining count.

**Cost.** None.

**Test.** `second_site_is_not_required_while_only_its_retired_server_has_run`.
