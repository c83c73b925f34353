"""`restore -r --at` leaves a renamed file under neither name if its new path blocks a directory that is restored.

Trigger: the directory job/final is deleted, job/report is renamed to job/final, and a colleague holds the lease of job/report.
Expected: the file keeps one of its two names. With --control its new name blocks nothing.
"""

import time

from cli_harness import IS_CONTROL, format_current_time, run_case


def check_trees(drive):
    ana, ben = drive.ana, drive.ben
    ana.save_file("job/report", "data")
    ana.save_file("job/final/notes", "notes")
    time.sleep(0.2)
    restore_time = format_current_time()
    time.sleep(0.2)
    new_path = "job/other" if IS_CONTROL else "job/final"
    ana.run_cli("rm", "-r", "job/final", check=True)
    ana.run_cli("mv", "job/report", new_path, check=True)
    ben.hold_lease("job/report")
    restore_code = ana.run_cli("restore", "-r", "--at", restore_time, "job").returncode
    restored = [ana.read_file(path) for path in ("job/report", new_path)]

    return "data" in restored, f"exit code {restore_code}; contents under the two names: {restored}"


run_case(check_trees)
