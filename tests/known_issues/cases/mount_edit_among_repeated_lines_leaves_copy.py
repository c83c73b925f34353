"""Edits in turns leave a needless conflict copy if the text repeats its lines.

Trigger: Ana appends lines that the file already has. Ben and then Ana delete the first line with `sed -i`.
Expected: no conflict copy. With --control Ana appends new lines.
"""

from cli_harness import IS_CONTROL, run_case
from client_support import wait_for_newest_version


def check_case(drive):
    ana, ben = drive.ana, drive.ben
    for user in (ana, ben):
        user.start_mount()
    append_script = f"seq {'51 80' if IS_CONTROL else '30'} >> drive/queue"
    delete_script = "sed -i 1d drive/queue"
    for user, script in (
        (ben, "seq 30 > drive/queue"),
        (ana, append_script),
        (ben, delete_script),
        (ana, delete_script),
    ):
        user.run_program("sh", "-c", script, check=True)
        wait_for_newest_version(user, "queue")
    names = ben.list_names()
    return names == ["queue"], f"the drive has {names}"


run_case(check_case)
