# Conditions that a call accepted and ignored

**Found by** model-run independent testing.

| Call | Ignored | Now | Test |
| --- | --- | --- | --- |
| `POST /v1/leases` | A stale `Meshdrive-Lease-Epoch` | `stale_lease` | `acquisition_under_an_ended_lease_is_refused` |
| `PUT /v1/dirs` | `If-None-Match: *` | 428 if the directory exists | `exclusive_creation_of_an_existing_directory_is_refused` |
| `GET /v1/info?deleted=true` | `min_version` | It waits, as without `deleted` | `description_with_deleted_entries_is_never_below_its_min_version` |

**Open.** In the root directory, a move's epoch header that means an ended lease of `to` can match the caller's live lease of `from`. Epochs from the clock, as below the root, fixed that, but
changed the first epoch that programs and tests see there. The history does not say which epochs were explicit leases, so a refusal would also hit an ordinary save by rename.
