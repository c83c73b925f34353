"""Unmounting a disk below a synchronized directory deletes its files on the drive.

Trigger: a file system with 1 of the directory's 21 files is unmounted between two passes of `sync --once`.
Expected: that file stays on the drive. With --control the file system stays mounted.
"""

import subprocess

from cli_harness import IS_CONTROL, run_case


def check_case(drive):
    ana, directory = drive.ana, drive.ana.home / "north"
    mount_point = directory / "disk"
    mount_point.mkdir(parents=True)
    for index in range(20):
        (directory / f"f{index}").write_text(str(index))
    subprocess.run(["mount", "-t", "tmpfs", "disk", mount_point], check=True)
    try:
        (mount_point / "scan.las").write_text("points")
        ana.run_cli("sync", directory, "north", "--once", check=True)
        if ana.read_file("north/disk/scan.las") != "points":
            raise RuntimeError("the first pass did not save north/disk/scan.las")
        if not IS_CONTROL:
            subprocess.run(["umount", mount_point], check=True)
        exit_code = ana.run_cli("sync", directory, "north", "--once").returncode
    finally:
        subprocess.run(["umount", "--quiet", mount_point], check=False)
    content = ana.read_file("north/disk/scan.las")
    return content == "points", f"exit code {exit_code}; north/disk/scan.las has {content!r}"


run_case(check_case)
