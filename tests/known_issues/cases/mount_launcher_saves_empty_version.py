"""A launcher that truncates a file for a program, and closes its own descriptor, saves an empty version.

Trigger: the launcher opens `report` for writing, starts a program with that output, and closes it before any write.
Expected: no version is empty. With --control the launcher closes it after the program's exit.
"""

import subprocess

from cli_harness import IS_CONTROL, run_case


def check_case(drive):
    ana = drive.ana
    ana.save_file("report", "old")
    with (ana.start_mount() / "report").open("w") as output:
        program = ana.start_program("sh", "-c", "read -r line; echo new", stdin=subprocess.PIPE, stdout=output)
        if IS_CONTROL:
            program.communicate(b"\n")
    if not IS_CONTROL:
        program.communicate(b"\n")
    sizes = [version["size"] for version in ana.list_versions("report")]
    return 0 not in sizes, f"the versions have the sizes {sizes}"


run_case(check_case)
