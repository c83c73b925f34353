"""A stale copy of a file that the user has saved but not read replaces a colleague's save after her own edit of it.

Trigger: Ana copies a file to the mount, Ben adds a line, Ana edits it there with `sed`, and she copies the file again.
Expected: a file has Ben's line. With --control she does not run `sed`.
"""

from cli_harness import IS_CONTROL, run_case


def check_case(drive):
    ana = drive.ana
    mount_point = ana.start_mount()
    ana.run_program("sh", "-c", "echo one two > notes; cp notes drive", check=True)
    drive.ben.save_file("notes", "one two\nben\n")
    if not IS_CONTROL:
        ana.run_program("sed", "-i", "1ititle", "drive/notes", check=True)
    ana.run_program("cp", "notes", "drive")
    contents = [path.read_text() for path in mount_point.iterdir()]
    return any("ben" in content for content in contents), f"the files have {contents}"


run_case(check_case)
