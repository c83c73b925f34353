"""Ben renames the directory of a file that ana excludes. She then edits it with a save by rename.
Expected: the file is not on the drive. In the control, she edits it in place.
"""

from cli_harness import IS_CONTROL, run_case
from client_support import run_sync_pass


def check_case(drive):
    ana, ben = drive.ana, drive.ben
    ben.save_file("north/job/levels.csv", "levels")
    (ana.home / "north/job").mkdir(parents=True)
    (ana.home / "north/job/salaries.txt").write_text("SECRET 1")
    options = ["--exclude", "job/salaries.txt"]
    run_sync_pass(ana, *options).check_returncode()
    ben.run_cli("mv", "north/job", "north/job-2027", check=True)
    run_sync_pass(ana, *options)
    path = ana.home / "north/job-2027/salaries.txt"
    if IS_CONTROL:
        path.write_text("SECRET 2")
    else:
        ana.run_program("sed", "-i", "s/1/2/", path, check=True)
    exit_code = run_sync_pass(ana, *options).returncode
    content = ben.read_file("north/job-2027/salaries.txt")
    return content is None, f"sync exited with {exit_code}; ben reads {content!r}"


run_case(check_case)
