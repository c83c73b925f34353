# Bugs in membership that tests found

| Symptom | Cause | Fix | Regression test |
| --- | --- | --- | --- |
| A removed laptop answered `unavailable`, and its status advised restarting every server. | Servers closed its connections before it had the record of its removal. | After such a close it fetches the records up to its removal as a guest. | `consecutive_rotations_fail_no_save_of_a_remaining_member` |
| A save right after `member set-role NAME writer` returned was `forbidden`. | The peer refused by its local roster, which the change had not reached. | A reader asks a quorum for the roster before it refuses. | `drive_grows_from_one_peer_and_survives_the_loss_of_state` |
