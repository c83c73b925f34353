# Six faults in the fixes of WebDAV, get and sync

**Found by** model-run independent testing of those fixes.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After an interrupted upload, rclone's ranges came from an old version. | The state that guards the next `DELETE` displaced the listed etag. | The listed version is stored beside that state. | `ranges_come_from_the_listed_version_after_a_failed_upload_and_under_an_alias` |
| The same under the NFD form of a name. | The same. | The same. | The same. |
| `get -r project` kept a template that had been fetched again, and `put -r` saved it over the project. | The download kept an origin that listed `project` as a destination. | Such an origin is replaced. | `get_replaces_a_template_that_was_fetched_again_after_a_save_to_another_path` |
| sync published an excluded file after a rename of its directory and `sed -i`. | Only the file's identity was recorded. | The directory's identity and the name also match. | `excluded_file_stays_private_after_a_rename_of_its_directory_and_a_save_by_rename` |
| Moving three shapefiles paused sync. | Their move is a save and a deletion, which the guard counted. | A part that exists unchanged at another local path is not counted. | `moved_shapefiles_cause_no_pause_but_deleted_ones_do` |
| A colleague's change of a directory's time undid its deletion. | Any new etag counted as another directory. | Records have the `directory_id`, which is compared. | `deletion_removes_a_directory_with_new_attributes_but_not_another_of_its_name` |

**Cost.** While the deletion of a part of a shapefile is outstanding, each plan visits every node. A directory that was
recorded without its ID still survives such a deletion.
