# A WebDAV move between volumes split shapefiles, hid failures and refused its own lock

Found by model-run testing (the WebDAV parts of K121, K138 and K150).

| Symptom | Cause | Fix |
| --- | --- | --- |
| One part went into the volume, and an outage left the others outside | The check for another volume came before that for a shapefile | Both kinds of move ask `plan_shapefile_move` |
| The reply named one of several failures | `run_steps` returned the first | It names all |
| rclone reported success | It takes 207 for success | It gets the first failure's own status, for every method |
| The client's own lock refused the move | The copy got no lease epochs | It gets those of the submitted tokens |

The client still sends a `MOVE` for each later part. Between volumes no record links the two ends, so that request succeeds if the part was deleted together with another, and the destination has its content ID.

**Tests.** `first_part_takes_its_whole_shapefile_into_a_volume`, `move_into_a_volume_accepts_the_clients_lock_and_names_each_failure`.
