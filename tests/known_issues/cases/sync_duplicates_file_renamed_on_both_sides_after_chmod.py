"""`sync` leaves a file under two names if two users rename it and the first has also changed its execute permission.

Expected: one file, as without the chmod. With --control there is no chmod.
"""

import time

from cli_harness import IS_CONTROL, run_case


def check_case(drive):
    ana, ben = drive.ana, drive.ben

    def edit_and_sync(user, script=":"):
        (user.home / "work").mkdir(exist_ok=True)
        user.run_program("sh", "-ec", script, cwd=user.home / "work", check=True)
        output = user.run_cli("sync", "work", "work", "--once").stdout
        time.sleep(1)
        return output

    edit_and_sync(ana, "echo run > process")
    edit_and_sync(ben)
    edit_and_sync(ana, "mv process process.sh" + ("" if IS_CONTROL else "; chmod +x process.sh"))
    output = edit_and_sync(ben, "mv process process-north")
    edit_and_sync(ana)
    edit_and_sync(ben)
    names = sorted(ana.list_names("work"))
    return len(names) == 1, f"the drive has {names}; ben's pass printed {output!r}"


run_case(check_case)
