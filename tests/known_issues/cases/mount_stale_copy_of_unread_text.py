"""A stale copy of a short text that the user has saved but never read replaces a colleague's change of a line.

Trigger: Ana copies a text to the mount, Ben changes its value, and Ana copies her own change of that value.
Expected: a file has Ben's edit. With --control she has read the file before his save.
"""

from cli_harness import IS_CONTROL, run_case


def check_case(drive):
    ana = drive.ana
    mount_point = ana.start_mount()
    ana.run_program("sh", "-c", "echo height 10 > level; cp level drive", check=True)
    if IS_CONTROL:
        ana.run_program("cat", "drive/level", check=True)
    drive.ben.save_file("level", "height 11\n")
    ana.run_program("sh", "-c", "echo height 12 > level; cp level drive")
    contents = [path.read_text() for path in mount_point.iterdir()]
    return "height 11\n" in contents, f"the files have {contents}"


run_case(check_case)
